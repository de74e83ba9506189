# An abort in `preparing` left the new shards open

Found by an independent tester (a model).

**How it showed.** They had the tables, and accepted direct writes.

**Cause.** The tables are created before the fence, and the abort only removed objects.

**Fix.** An abort before `copying` installs the fence, with every range closed, on each new shard that has the tables.

**Cost.** Negligible by reasoning; not measured.

**Test:** `abort-in-preparing-leaves-new-shards-open`.
