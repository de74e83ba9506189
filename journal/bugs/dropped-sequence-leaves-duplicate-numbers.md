# A dropped sequence leaves duplicate numbers

Found by an independent tester (a model). A migration added an identity column and dropped the identity. It committed, and each shard had numbered its rows from 1.

**Cause.** The refusal of a new sequence that has filled existing rows ran at the next synchronization, when the sequence was gone.

**Fix.** After each `ADD COLUMN`, the router looks for such a sequence, and synchronizes at once if it finds one. Synchronizing always would refuse intermediate schemas that later DDL repairs.
`ALTER COLUMN ... TYPE` was a wrong guess: a synchronization precedes it, so the shards have their classes.

**Cost.** Two more round trips for each `ADD COLUMN`; not measured. The refusal now comes at that statement, also if later DDL would have dropped the column.

**Tests:** `dropped-identity-leaves-duplicate-numbers` and `dropped-sequence-leaves-duplicate-numbers`, which pass by that refusal.
