# Direct writes bypassed the fence or the stream

Found by an independent tester (a model).

| How it showed | Cause | Fix | Cost, not measured |
|---|---|---|---|
| A row that was written with a replication origin was missing after the cutover | `origin 'none'` omits every origin | Readers of attached shards filter by the origin's name | They also receive the applied rows, as on version 15 |
| A retired shard acknowledged a write with `session_replication_role = replica` | Ordinary triggers do not fire then | Each trigger that guards or logs a write has a copy with `ENABLE REPLICA` | The applier evaluates its `WHEN` clause |
| A key update or a reference write stayed on one shard, in a partition that was created directly | Only the map's partitions had triggers | The root has a trigger that refuses those writes there | One more hash for each row of a partitioned table |
| A row of another shard committed during `attach` | The check preceded the fence | The rows are checked again afterwards | A second scan |
| The first cut ignored an open direct transaction | Its record was uncommitted | It also holds an advisory lock, and renews its time once in a second | One clock read for each row |
| A session waited for its own prepared transaction | Both updated one record | That lock selects a free record | None |

`ENABLE ALWAYS` on the existing triggers was rejected, because every ordinary write would evaluate the condition that exempts pgrekey's own sessions.
Adding the fence before the first check of `attach` was rejected, because a wrong key function would then refuse the application's writes.

The first fix exempted the administrator for the documented repair, so that role's bulk load into a retired shard was still lost. Now only `pgrekey.is_routed` exempts a session, and a repair sets it.
A subscription's worker fires no statement trigger, so it wrote one copy of a reference table. A row trigger now refuses that worker whenever the table has other copies. The applier evaluates its `WHEN` clause.

**Tests:** `write-with-replication-origin-is-lost`, `replica-role-write-bypasses-fence`, `new-partition-has-no-fence`, `new-reference-partition-diverges`, `row-committed-during-attach-is-invisible`,
`administrator-write-bypasses-fence`, `subscription-writes-one-copy-of-reference-table`,
`first-cut-ignores-open-direct-transaction`, `prepared-direct-transaction-blocks-its-session` and `TestDirectClient_IsFencedAlsoAsAReplica`.
The first of them granted its privilege on one server only, which the plan now refuses, so it grants it on both.
