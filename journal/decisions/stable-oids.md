# One set of OIDs for clients

**Problem.** A user-defined type has another OID on each shard. Drivers look OIDs up once and cache them, and the binary formats of arrays and records contain them.
A driver that loaded its types from one shard could neither decode another shard's enum array nor send one, with or without a move.

| Option | Verdict |
|---|---|
| Give every shard the same OIDs | Needs `pg_dump --binary-upgrade` and a server started with `-b`. Impossible for existing servers. |
| Show one shard's OIDs, and send catalog queries there | That shard is deleted after retirement. A later lookup, which JDBC does lazily, would then use another numbering, where the same number can be another type. |
| Show a hash of the object's name | Chosen. No state, and the same on every router and layout. |

The hash is in [2^30, 2^31). Such a number in the text or the parameters of a catalog query can only be one of ours, so the router replaces it
without understanding the query. In results it translates the columns of type `oid`. Relations are included, so psql's `\d` and JDBC's column metadata,
which pass a table's OID from one query to the next, do not depend on the shard. Two of 2,000 names collide with a probability of 0.2%; probing in name order resolves that equally everywhere.

**Cost.** Each router reads a shard's objects once, and again after a miss or for a catalog query, at most once per second. A periodic refresh was rejected: with 256 shards
it puts 25 catalog queries per second on the request path for nothing. Rows are only inspected if a binary column has a user-defined or record type.
A statement with binary results that the client never described gets a Describe in the same batch, not another round trip.
