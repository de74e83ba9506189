# Logins needed an old shard after the last cut

Found by the control of another bug's script.

**How it showed.** In a move from one shard, that shard went down after the last cut. Every login failed until `retire`, although the new shards owned all rows.

**Cause.** Logins, statement descriptions, passwords and definitions were read from any shard of the current layout, and never from a new one.

**Fix.** While the new shards own every range, a repeated attempt can use them, and an administrator's query goes to one after a failure or 1 s.
The first attempt still uses an old shard, so nothing changes while these answer.

**Cost.** Without an old shard, each such request makes a failed attempt first. Advisory locks and writes to reference tables still need the first old shard until `retire`.

**Test:** `lost-only-old-shard-blocks-logins`.
