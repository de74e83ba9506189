# A shard that is restored to a state before an upgrade keeps the earlier format

Found by an independent tester (a model). 0.3.0 has it. It is open, and no fix was tried.

**How it shows.** The shard serves, and statements that need newer objects of the schema `pgrekey` fail with `42883`, also after a restart.

**Cause.** `upgradeFormats` reads only the map's version.

**Possible fix.** Compare a restored shard's format version, and run `ConvertShard`.

**Test:** `restored-shard-of-earlier-release-is-not-upgraded`, which is expected to fail.
