# Triggers and sequences of direct DDL gave each shard its own result

Found by an independent tester (a model). Partly fixed.

**How it showed.** A trigger that was created directly counted only its shard's rows. A sequence that was created directly issued the same values on every shard.

**Cause.** Only plans and migrations checked code and interleaved sequences.

**Fix.** The map names the accepted code that uses sharded rows. A router refuses a write that runs other such code, unless that names the shard key or a foreign key joins its two tables.
An unrelated migration does not accept it. The leader adds a sequence to the map if every shard has it with the same first value, maximum and remainder, and then gives the shards their classes.

**Rejected.** Refusing all unchecked code would stop the writes of applications whose direct migrations add an ordinary trigger for one customer's rows.

**Regression.** The first version made a repeated `cluster attach` fail, which compares whole layouts. `TestMove_DirectClientsAndSequences` found that.

**Still open.** Routers notice code after up to 5 s, and the leader a sequence after about 1 s. Dynamic SQL, and code that names the key but uses other keys' rows, are not refused. An upgrade accepts all existing code, and the start of a move all code that suits the new key.
Code is accepted by its name, so a direct change of accepted code is missed. So is a sequence that is created during a move.

**Cost.** Outside a move, the leader lists the first shard's sequences once in a second. A migration analyzes the code twice more for each layout. Not measured.

**Tests:** `directly-created-trigger-reads-one-shard` (passes by the refusal), `directly-created-trigger-stays-refused-until-checked` and `directly-created-sequence-repeats-values`.

**Later.** [Object digests](../decisions/object-digests.md) replaced this mechanism, and closed what was open.
