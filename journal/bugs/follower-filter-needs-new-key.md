# The follower filter needs `SELECT` on the new key (open)

Found by an independent tester (a model).

**How it shows.** Between cuts, a role that may select only some columns of a table gets `42501` for a fan-out, unless those include the new key. The target of a write is filtered by a trigger, and is not affected.

**Cause.** The filter is a condition in the client's statement, so it has the client's privileges.

**Attempt.** A `SECURITY DEFINER` function could compute the range, if the statement could pass it the row. On PostgreSQL 18, such a role gets `42501` for `ctid` and for the whole row too, and the primary key can be unreadable.
`GRANT SELECT (ctid)` works, but changes the application's ACLs: `pg_dump` shows it, and the comparison of the schemas, migrations and `detach` would all have to account for it.

**Second attempt.** That filter was built: the fence granted `ctid` to each role with a column grant, and a `SECURITY DEFINER` function looked up the row's range. The script passed.
But the grant was still on the new shards after `retire`, and nothing distinguishes it from one of the application. By its definition, the function also tells any caller the range of any row, which is a hash of the hidden key.
It had no form for locking reads or partitioned tables. It was dropped, because it replaces an error with a privilege.

| Rejected | Why |
|---|---|
| Grant the key during the move | The role gains a right that it lacks on one server |
| A filtering view in the schema `pgrekey` | It must mirror every column grant, and loses the table's policies, row type and functional dependencies |
| `plan` refuses such a role | It would refuse moves in which that role sends only statements with a key |

**Tests:** `column-grant-fails-between-cuts`, which fails.
