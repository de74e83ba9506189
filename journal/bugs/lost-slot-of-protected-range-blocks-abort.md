# A lost slot of a protected range blocked `abort` for good

Suspected by an independent tester (a model), then reproduced.

**How it showed.** A new shard lost its slot while its ranges were [protected](recopy-deletes-protected-row.md). `abort` waited and named `resync --discard-follower-rows`, which failed with "the stream is not running".

**Cause.** The resync read each stream's generation before it released the ranges, and the stream could not start before their release.

**Fix.** Without a running stream, the command records the release, and the client's next attempt raises the generations.

**Cost.** Such a source begins its copy twice. `abort` still waits for that command, since only the operator can give up what may be the last copy of a row.

**Test:** `lost-slot-of-protected-range-blocks-abort`.
