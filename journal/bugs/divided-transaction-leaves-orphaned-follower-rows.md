# A divided transaction left follower rows without their parent

Found by a load that tested [the fix for an open reuse of a key](open-key-reuse-stops-the-streams-to-its-shard.md). The build before that fix has it too.

**How it showed.** Three clients deleted orders with `ON DELETE CASCADE` and reused their keys in the other layout, about 270 times in 25 s. A query on the old shard, repeated every millisecond,
found follower items under a reused key in 66, 37 and 5 of its executions in three runs. No client got an error, and the cutover's verification passed.

**Cause.** The first decoded change woke the release, so even a transaction of three rows could arrive in two requests. A cascade logs the parent first. Without a follower row that has the key, neither the writer nor the applier parks the referring rows.
Until the second request, a cascade from the new row would be refused by the fence, and a deferred check would fail (by reading).

**Fix.** A release ends with a transaction, unless the reader is backlogged or a barrier waits. Two further runs found no such row.

**Not fixed.** Those two cases, and a request of over 8 MB, still divide a transaction. Parking every parentless row would close that, at a join for each applied change.

**Test:** `TestBuffer_DividesOnlyALargeTransaction`.
