# Merging the rows of several shards

**Problem.** ORDER BY, LIMIT and aggregates over several shards must give PostgreSQL's answer, in the result formats that the client
asked for, with bounded memory. The planner does not know the types of expressions, and text output depends on DateStyle and other settings.

**Options.** Only the last was built; the others were rejected by reasoning, not by measurement.

1. Compare the client's own columns. This needs a parser for every type's text output under every setting, and misses sort keys outside the select list.
2. Let a shard merge the partial rows, passed as parameters. It is exact for every type and collation. But the router must hold all rows before the first
   one goes out, a sorted read without LIMIT has no memory bound, it costs a second round trip, and binary values of user-defined types contain OIDs that differ between shards.
3. One hidden column for each key, in binary format. Bind takes no format codes, one, or one for each column, so mixing formats needs the column count,
   and decoding needs the types: a Describe round trip for each statement.
4. One hidden column, `encode(record_send(ROW(keys)), 'hex')`. A text value is the same in both formats, and the record carries each field's type OID and binary value.

**Choice: 4.** The router turns each field into bytes whose order is PostgreSQL's, and merges with a heap that holds one row for each shard.
Groups are combined in a hash table of at most 64 MiB. `avg` divides as `select_div_scale` does, so its digits are PostgreSQL's.

- `COALESCE(x, NULL)` reduces a domain to its base type.
- The shard reports `pg_collation_for(x)` and whether the database's default is bytewise. Other collations were refused at first: Go has no implementation that matches a given glibc or ICU version.
  But most existing databases are `en_US.UTF-8`, and a move turns their one-shard `ORDER BY name` into a fan-out. So that case now takes a narrow form of option 2:
  the router buffers up to 64 MiB of rows and sends only their distinct text values to one shard, whose `dense_rank` also gives the equality of a nondeterministic collation.
- An enum is compared by the count of labels up to its own. `enumsortorder` is not comparable: `ADD VALUE BEFORE` gives fractions and `pg_dump` renumbers them.
- A key is evaluated twice, so volatile and set-returning functions are refused there.

**Wrong guesses,** found by comparing bytes with an unsharded database.

- I expected a numeric infinity to be sent with scale 0. PostgreSQL sends 32. The sum now keeps the scale that it received.
- I computed `avg(real)` from `sum(real)`. PostgreSQL accumulates the first in double precision and the second in single precision, so both are refused.
- I expected `(x COLLATE c)::text` to match `GROUP BY x COLLATE c`. PostgreSQL moves the cast inside the `COLLATE`, and the statement failed with 42803.
