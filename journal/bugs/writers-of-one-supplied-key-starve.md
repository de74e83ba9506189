# Writers of one supplied key starve one another (open)

Found by a test under the race detector, with 12 writers and 4 connections to each shard.

**How it showed.** It needs neither a slow router nor a small pool. With default settings, 40 clients that insert one UUID on 8 shards get `40001` after 10 s.

**Cause, by reading.** Each writer inserts its row, and then waits 5 to 55 ms for the writers of that key on the other shards.
When it gives up, the next writer of its own shard, which has waited for the unique index, inserts at once. So no search finds all other shards free.
A search also discards a committed duplicate that it has found on one shard if its wait on another times out, so the losers starve even after one writer has committed.

**Failed attempt.** A wait of 0.5 s for the shards after the writer's own, so that the writer on the first shard outlasts the others. The script still failed. That attempt left the second cause in place.

**Test:** `sequences/writers-of-one-supplied-key-starve`, an expected failure.
