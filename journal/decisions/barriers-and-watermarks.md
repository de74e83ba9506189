# Barriers and watermarks at 16,384 pairs

**Problem.** A cut needs every follower to have applied everything that every owner wrote before its freeze. A slot may advance only past what every destination has.
Done literally, both are a message and a commit per source and destination pair: 1,024 pairs at 16 to 64, and 16,384 at 64 to 256.

**Barriers.**

| Option | Cost of one cut |
|---|---|
| Forward the barrier to each follower, which commits it; the controller asks the followers | owners x followers requests, and a quorum commit on each follower inside the pause |
| Ask the owner's reader, which knows what each destination has acknowledged | one request per owner; a destination without pending changes is not contacted |

The second is chosen. It is as safe, because an acknowledgement follows the destination's quorum commit. With one replica per shard and 2 to 3 shards, a cut takes 3 to 5 ms.

It has one hazard that the first lacks: the reader's knowledge can be revoked. If the source loses its slot between drain and close, the follower deletes that source's rows
to copy them again, and the cut could commit onto the hole. So a reader thaws its frozen ranges before it takes the new snapshot, which makes the close fail.
The model has this rule as `BUG_NO_THAW_BEFORE_RESYNC`: without it spin finds the lost write.

**Watermarks of idle pairs.** "A slot ahead of a watermark is a gap" is only a sound test if idle destinations' watermarks advance too.
A heartbeat per pair per second would do, but each commit advances the destination's own log, whose reverse reader then heartbeats back: the streams would never stop.
An empty request is therefore sent only when the log has passed the watermark by 256 kB, which is more than a round of such commits writes. The applier answers it at once from memory
and records it with its next commit, so it never delays a real batch.

**Positions inside a transaction.** A position is (commit LSN, ordinal), so a transaction of any size streams in bounded batches and resumes in the middle.
Followers are invisible, so they may hold part of a transaction. Barriers and verification always stop at a commit boundary.

**Deposed readers.** A first idea was to put the term into the generation number. That leaves a hole: a paused reader on a deposed primary can wake with a higher generation than the
successor that resumed from a failover slot, and make a destination delete rows. Each stream now records the highest term that opened it, and refuses lower ones.
