# An upgraded cluster lacked the check of an assigned key

Found by an independent tester (a model).

**How it showed.** After an upgrade from 0.2.0, 0.3.0 or 0.4.0, an `UPDATE` of the shard key reported 0 rows if a `BEFORE UPDATE` trigger skipped the row.
A new cluster updated the row or refused the statement.

**Cause.** The upgrade derived `catalog.Table.HasBeforeUpdateTrigger` only for format version 1, so it installed no trigger `!pgrekey_check_assigned_key`.

**Fix.** Every upgrade derives all fields that describe a table's triggers from the shard's catalogs. That also repairs a cluster that 0.5.0 has upgraded.

**Cost.** One more read of the catalogs in each upgrade. An update of such a table's key runs the trigger that a new cluster has.

**Tests:** `upgrade-omits-check-of-assigned-key`.
