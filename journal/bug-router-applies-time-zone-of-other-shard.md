# A router applies one attached shard's time zone to another

Found by `settings-of-first-shard-replace-others` in a full test run. **Not fixed.**

**How it showed.** Two attached shards have different values of `ALTER DATABASE ... SET timezone`. A sum on the second shard used the first one's, in 23 of 40 runs.

**Cause.** Not traced. It is a regression: commit 7f72ebe passes 40 of 40 runs. The likely place is the change by which sessions follow the current defaults of their role,
if it reads them from an arbitrary shard. A move of such shards is refused.

**Test:** that script, as an intermittent expected failure.
