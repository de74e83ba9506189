# nextval returned used values of an overlapping sequence

Found by an independent tester (a model).

**How it showed.** The application took every id from one attached shard. Through a router, `SELECT nextval` returned ids that rows had.

**Cause.** The router chose any shard, although `attach` had found that their values overlap.

**Fix.** `attach` records the shard with the highest position, and a statement without sharded tables that names the sequence runs there.
So does one whose views or functions name it, unless they read a setting or the server's identity, from which a generator takes its shard's ID.
Refusing the attachment would break per-shard serial ids. Refusing `nextval` would break intervals that only `setval` has separated, which look the same.

**Cost.** Those statements need that shard, also in a transaction on another one. Not measured.

**Tests:** `attach-accepts-overlapping-sequence`, `TestPlan_RouteFindsAnOverlappingSequenceInStoredCode`.
