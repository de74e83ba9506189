# Every read failed after an upgrade within format version 5

Found by an independent tester (a model).

**How it showed.** Commits 8b434c9 and 16df62f both printed format version 5, so the manual prescribed a plain restart.
Each `SELECT` of a table then got `42883` for `pgrekey.check_plain_table`, while the status said `healthy`.

**Cause.** Commits added SQL functions without raising `fence.FormatVersion`, and the leader compares only that number.

**Fix.** The format is version 6, and both commits are releases of the upgrade tests. Raising the number alone was not enough:
`prepare_object_check` has another result type, and a second `assert_objects` made its calls ambiguous, so `fence/obsolete.sql` drops them first.

A test now pins the digest of the stored SQL to the version, and another compares the dump of an upgraded shard with that of a new one, also in a move.
Only 0.1.0 differs: its sequences keep their intervals, its views their owner, and its running move its row identity and its partitions' triggers.

**Cost.** One more upgrade during which applications cannot connect. Statements cost the same.

**Tests:** `TestStoredSQL_ChangesOnlyWithTheFormatVersion`, `TestUpgrade_LeavesTheSchemaOfANewCluster`, `upgrade-within-format-5-fails-every-read`, and the releases `0.5.0-pre` and `0.5.0` in `test/upgrade` and `test/attach`.
