# Routers missed generated keys and columns of direct DDL

Found by an independent tester (a model).

**How it showed.** After a unique column with a generated default was added directly, two shards stored one supplied value. `COPY TO` of a table with generated columns omitted added ones.

**Cause.** Both relied on the map, which changes only in a migration.

**Fix.** The definitions, which routers read every 5 s, include each table's columns and generated keys. A statement that supplies a key that the map lacks is refused until a migration has checked the stored values.
A write that names an unknown column first waits for a new read. `COPY TO` without a column list reads the columns from the shard.

**Rejected.** Adopting the key without a migration: the row triggers must report it, and the stored values must be compared.

**Cost.** One more round trip for such a `COPY`, and one read of the definitions before the error for a misspelled column.
That read takes 21 ms instead of 19 with 10 tables, and 188 ms instead of 148 with 510 (the best of 12 runs).

**Not covered.** An index that is added directly to existing columns goes unnoticed for up to 5 s (`directly-indexed-generated-key-is-not-checked`). Noticing it at once would take an event trigger, which needs a superuser, or a catalog query in each write.

**Tests:** `directly-added-generated-key-is-not-checked` (passes by the refusal), `TestMigration_FollowsDirectlyAddedColumns`.

**Later.** [Object digests](../decisions/object-digests.md) replaced this mechanism, and closed what was open.
