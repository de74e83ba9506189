# A prepared parameter was read as its column's new type

**Found by** an independent tester (a model).

**How it showed.** asyncpg had cached an `INSERT` whose parameter had a domain over `bigint`. After `ALTER ... TYPE numeric`, it stored 0 for 2500.

**Cause.** Each shard infers user-defined parameter types anew, and the check after a migration compared only the result columns.

**Fix.** That check also compares the parameters. If they differ, the statement declares the types that the client was told, as one server keeps them. If that fails, it gets the error on which drivers prepare again.

**Cost.** One description after each migration, for a statement without a result that has such a parameter. Point reads and other writes are unchanged.

**Test:** `prepared-parameter-of-domain-is-read-as-new-type`.
