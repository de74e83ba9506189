# The plan accepted states that the new shards would lack

Found by an independent tester (a model).

| State of an old shard | How it showed |
|---|---|
| `DISABLE TRIGGER ALL` on a referenced table | After the cutover, a `DELETE` cascaded, and `abort` did not restore the rows |
| An invalid unique index, which still rejects writes | The new shard accepted a duplicate, and `abort` did not end |
| A pending `DETACH PARTITION` | `start` and `abort` repeated 55000 |
| `moddatetime` on a column with a precision | It stores microseconds, which the copy rounds, so verifications failed and a rollback changed the time |

**Cause.** `pg_dump` omits the first three, and the comparison of the layouts filtered them out too. The fourth stores a value outside its column's type.

**Fix.** `preflight/unreproduced.sql` refuses them in the plan, each with its remedy. It is separate from `unsupported.sql`, which `attach` and migrations also run: a cluster that never moves has no reason to change.

**Not fixed.** These are listed forms. A comparison of all catalog columns would also find an altered member of an extension, but needs the new shards, so it cannot run in the plan. An invalid index or `moddatetime` that appears during a move is not found.

**Cost.** One catalog query on each source in `plan`.

**Tests:** `disabled-foreign-key-triggers-delete-rows`, `invalid-unique-index-*`, `pending-detach-blocks-start-and-abort`, `moddatetime-precision-*`.
