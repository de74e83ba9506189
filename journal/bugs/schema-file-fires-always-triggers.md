# Loading a dump fired `ENABLE ALWAYS` triggers

Found by an independent tester (a model).

**How it showed.** Every invoice was on every shard, and an audit table had deletes that never happened.

**Cause.** Each shard loads all rows and deletes the others' under the replica role, which does not stop such triggers.

**Fix.** Triggers and rules that fire on a replica are disabled during that delete and during the copy of the reference rows.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `dump-load-fires-always-triggers`.
