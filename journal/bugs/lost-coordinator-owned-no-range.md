# A lost shard that owned no range coordinated a commit

Found by reading the fix of [a lost shard in an index build](lost-shard-in-index-build-blocks-the-end.md).

**How it showed.** After the last cut, the first old shard was lost while a migration committed. The new shards stayed prepared with the table's exclusive lock, so nothing could read it.

**Cause.** The first participant was the coordinator, and only it has the decision. A migration begins on the first old shard.

**Fix.** In a move, a participant that owns a range is the coordinator. The loss of that shard loses rows anyway. A participant with a direct `NOTIFY` still comes first, because it cannot prepare.

**Wrong guesses.** Three scripts passed on the unfixed code: they lost the shard before the others had prepared, or before the router's last check of its connection.

**Cost.** One pass over the ranges for each commit on several shards in a move. Not measured.

**Test:** `lost-coordinator-of-migration-locks-tables`.
