# A restored shard keeps outdated reference rows

Found by an independent tester (a model). 0.3.0 has it. It is open, and no fix was tried.

**How it shows.** After a restore that loses a reference table's write, joins omit rows, and a repeated write fails with `23505` or `XX001`.

**Cause.** Nothing compares the copies after a restore.

**Possible fix.** Copy the reference tables from an intact shard before the restored one serves.

**Test:** `restored-shard-keeps-outdated-reference-rows`, which is expected to fail.
