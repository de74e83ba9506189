# Cursors and pg_dump

Django's `iterator()` declares a cursor, `WITH HOLD` outside a transaction. Rails and most migration tools run `pg_dump --schema-only`. The router refused both.
In each table, only the chosen option was built.

## Cursors

| Option | Verdict |
|---|---|
| A cursor on each shard | An idle client would hold up to 320 pooled connections, and without `HOLD` as many snapshots. A failover or a retirement would end it. |
| Pagination by key | Each page has another snapshot, and not every query has a key. |
| All rows in the router's memory | Applications use a cursor for results that do not fit there. |
| **All rows in an unlinked file** | Chosen. It is what PostgreSQL does for `WITH HOLD`, and needs nothing of the shards. |

The price is that `DECLARE` takes as long as the whole query. The rows are stored as text, because the format of `FETCH` is not known yet.
If it asks for binary values, or `TimeZone` has changed, a shard converts them by `VALUES ($1, ...)`.

## pg_dump

| Option | Verdict |
|---|---|
| `LOCK`, `PREPARE` and `EXECUTE` for every session | Not enough: pg_dump searches lists that the server has sorted by OID, and the router's [stable OIDs](stable-oids.md) have another order. |
| Hide the rows of schema `pgrekey` | pg_dump fails on an object whose schema is missing, so every catalog would need a filter. |
| **A session with `application_name=pg_dump` gets one shard, where `pgrekey` is reported as `pg_pgrekey`** | Chosen. pg_dump omits such a schema by itself. Triggers and publications are filtered by name. |

The tests compare its output with that of a plain server in each phase of a move. They corrected two guesses. pg_dump sets `restrict_nonsystem_relation_kind`,
so the existing view of declared sequences was unusable. And a move changes each sequence's `START` as well as its increment.
