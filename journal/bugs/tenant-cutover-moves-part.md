# `cutover --tenant` moved one range of a split tenant

Found by an independent tester (a model).

**How it showed.** It exited with 0 while most of the tenant's rows were on the old layout.

**Cause.** The tenant's ids were computed from the key of an arbitrary table. A shorter key gives only the first id.

**Fix.** The longest table key is used.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `tenant-cutover-moves-part-of-the-tenant`.
