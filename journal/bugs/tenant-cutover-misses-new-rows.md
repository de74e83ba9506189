# `cutover --tenant` refused a tenant whose rows were new

Found by an independent tester (a model).

**How it showed.** "no row has tenant_id = 101", right after its insert.

**Cause.** The search read followers and standbys, which lag.

**Fix.** Before it reports no row, it searches the primaries of the old shards and of the tenant's new ones.

**Cost.** At most 8,192 pages of each of those primaries, only if the first search was complete and empty.

**Tests:** `cutover-refuses-tenant-with-lagging-rows`.
