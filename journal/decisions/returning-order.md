# The order of RETURNING after skipped rows

## Problem

The router interleaved the results of a split `INSERT` in the order of `VALUES`, which assumes one result for each row. With `ON CONFLICT DO NOTHING`
and rows 1, 3, 5 and 7 of 11 present, three shards returned 10, 2, 11, 4, 6, 8, 9. A `BEFORE` trigger and `DO UPDATE ... WHERE` skip rows too.

## Options

Only the last was built, and its cost was not measured.

| Option | Verdict |
|---|---|
| Return the shard key in a hidden column | Ambiguous: keys 1, 2, 1 with one skipped row of key 1. |
| Repeat the statement as one `INSERT` for each run of consecutive rows | Up to one round trip for each row, and statement triggers fire more often. |
| `INSERT ... SELECT` with an ordinal | `RETURNING` cannot read the source's columns, and untyped values become `text`. |
| **Each row stores its index in a local setting, which `RETURNING` reads** | Chosen. It wraps one key value, because only the key's type is known to be built in. |

The index counts within a shard's part, so that parts with equal row counts keep one cached text. The rewrite applies only if the statement has `RETURNING`,
can skip a row, and alternates between shards.

The first version cast the key explicitly, on the guess that a split row has only decoded keys. Between cuts, one decoded key is enough,
and the cast would have accepted `true` for an integer in the other. `CASE` with a typed `NULL` keeps PostgreSQL's error.
