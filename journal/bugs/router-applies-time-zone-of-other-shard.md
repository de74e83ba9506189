# A router applies one attached shard's time zone to another

Found by `settings-of-first-shard-replace-others` in a full test run.

**How it showed.** Two attached shards have different values of `ALTER DATABASE ... SET timezone`. A sum on the second shard used the first one's, in 23 of 40 runs. Commit 7f72ebe passes 40 of 40.

**Cause.** A session reads its defaults from one shard, chosen at random, and applies them on every connection, so that it keeps them when a role's defaults change.
That assumes equal defaults, which `plan` required and `attach` did not.

**Fix.** `attach` refuses shards that differ in a default of `catalog.FixedSettingNames`, for the database or a listed role, from any source.
If the administrator's own value hides the server's, a session of a listed role reads that (`mover-setting-hides-unequal-time-zones`, from an independent tester (a model)).

**Considered.** Each shard's own default, as in 0.1.0. A session reports one `TimeZone` to its driver, and the router merges groups by their text, so that is wrong for any statement on several shards.
A refusal at login would need a query on every shard, and would fail every client while an operator runs `ALTER ROLE` on one shard after another.
During such a change a session has either the old or the new value, on all shards, and reports it.

**Cost.** Shards with unequal defaults cannot be attached; they could never be moved. Those attached earlier need the changelog's step.

**Tests:** that script, which passes by the refusal, and `TestAttach_RefusesWithTheRemedy`.
