# Keyless and partitioned tables, and deferrable constraints

**Keyless tables** are multisets. The coalescer counts inserts less deletes for each distinct row, and a delete removes one `ctid`. Rows are compared by
`record_send`, since `json` and `point` have no equality and `=` merges `1.0` with `1.00`.
A count is right only if every row arrives once, which a copy from two snapshots does not give. So an interrupted copy of such a table begins a new generation,
and these tables are copied first to keep that window short. Adding a hidden key column was rejected: it rewrites the table and shows in `SELECT *`.

A deferrable primary key counts as none. In `UPDATE ranks SET rank = 3 - rank` two rows share one key for a moment, and coalescing by that key loses one.

**Deferrable constraints** are enforced by triggers, which `session_replication_role = replica` disables, and `ON CONFLICT` refuses them as arbiters.
Rows of such tables pass through the parked table and an explicit check. An applier transaction that has one runs about three statements for each row instead of one.

**Partitions** move as tables. Publishing through the root was rejected: `ctid` chunks, replica identities and local indexes all belong to the partition anyway.

**Duplicates before the copy.** Parking a parent row failed the validation of its children's foreign key, which blocked the whole shard.
Now the rows of that tenant in the failing table are parked too until the keys exist. `NOT VALID` was rejected, because it changes the schema.

**Public schemas.** Both were re-keyed from 2 to 3 shards of 3 replicas under pgbench at 100 scripts per second, on PostgreSQL 18 (the figures below) and 15, without a failed request.
The layouts had equal rows, and every counter equaled the number of scripts.

| Schema | Key | Rows | Scripts |
|---|---|---|---|
| `pgbench --initialize`, through `pg_dump` | `bid` to `aid` | 31,035 | 1,262 |
| `db/structure.sql` of github.com/citusdata/citus-example-ad-analytics at 718349e4, without its `citus` extensions | `company_id` to `ad_id` | 47,080 | 1,385 |

pgbench's own transaction writes several shards under the new key, which the router refuses, so the test runs its statements one by one.
