# A prepared parameter was read as its column's new type

**Found by** an independent tester (a model).

**How it showed.** asyncpg had cached an `INSERT` whose parameter had a domain over `bigint`. After `ALTER ... TYPE numeric`, it stored 0 for 2500.

**Cause.** Each shard infers user-defined parameter types anew, and the check after a migration compared only the result columns.

**Fix.** That check also compares the parameters. If they differ, the statement declares the types that the client was told, as one server keeps them. If a type no longer exists under its name, a binary value of it gets the error on which drivers prepare again.

**The first version** refused every execution then. The next tester (a model) renamed an enum, and psycopg, which does not prepare again, failed until it reconnected. A text value needs no refusal.

**Cost.** One description after each migration, for a statement without a result that has such a parameter. Point reads and other writes are unchanged.

**Tests:** `prepared-parameter-of-domain-is-read-as-new-type`, `renamed-type-breaks-prepared-statements`, `binary-parameter-of-dropped-domain-is-misread`.
