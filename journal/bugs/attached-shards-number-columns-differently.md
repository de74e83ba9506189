# Attached shards numbered their columns differently

Found by an independent tester (a model).

**How it showed.** Only one of two attached shards had a dropped column, and JDBC's `updateRow` wrote another column.

**Cause.** The driver takes a column's number from a result of one shard, and looks it up in the `pg_attribute` of another.

**Fix.** Routers read the dropped columns of attached shards, and translate each `RowDescription` to the numbers of the first shard, which a move also copies.
While any shard differs, a catalog query that names `attnum` runs on one that does not.

**Rejected.** Refusing the attachment: a shard that was restored from a dump always differs. Numbering without gaps: no shard's catalog would match. Hiding the numbers: updatable results would fail.

**Cost.** Each router reads every attached shard at its start, after each migration and once a minute. The first read delays logins by at most 1 s.
Those catalog queries need a shard with the first one's numbers. Not measured.

A router that started while the first shard was down translated nothing. Until it has read a shard and the first one, it now reports that shard's columns as computed ones, so `updateRow` fails.

**Tests:** `jdbc-updates-wrong-column-on-attached-shards`, `jdbc-updates-wrong-column-without-first-shard`, `TestRenumbering_TranslateColumn`.
