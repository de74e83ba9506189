# A verification before each cutover

**Problem.** A cutover adopted the verification behind the copy, or any earlier one that had passed. With a loss injected into the stream, a total of 100 became 10 at the cut.
The next update overwrote the last correct version through the reverse stream, and `retire` passed. The interval of trust began during the copy, and could last for days.

| Option | Outcome |
|---|---|
| Only stop adopting the verification behind the copy | Leaves `verify` followed by a late cutover, a second `--percent`, and a cutover after a rollback. |
| Read again the rows that the appliers have recorded | A lost change is not recorded. |
| Keep the digests, and scan the heap for rows with a newer `xmin` | Not built. It skips hashing and out-of-line values, but needs row counts by block to find lost deletes. It is the way to make this faster. |
| **Each cutover verifies its pending ranges anew** | Chosen. |

The result belongs to one request. A pause ends it, and it expires after 10 minutes or its own duration, whichever is longer, because a cutover can wait for a direct client or a duplicate for days.
A pause also ends a cutover's running verification, and a cutover does not adopt a `verify` that was paused.
The first version kept the digests, so that a daily pause could not keep a throttled verification from finishing. A change that was lost during the pause was then cut (`paused-verification-accepts-lost-change`).
The price is the progress. A lower `--max-rate` keeps it, and the scan for a newer `xmin` would make the repetition cheaper.

The first verification needs every shard. Later ones reuse the rollback's selection of ranges, so an absent new shard still delays only its own ranges.
A single cut always verifies all ranges together. Two partial verifications take equally long, so beyond 10 minutes each result could expire before the other existed.

**Cost.** One scan of all shards for each cutover command, and no overlap with the copy: that had saved 3 to 4 of 11 s for 362 MB ([verification-behind-the-copy.md](verification-behind-the-copy.md)).
The verification behind the copy is deleted, so the appliers no longer record every change during the copy.

**What remains.** A change that a stream loses between a row's digest and its cut. No scan can close that interval while the range takes writes.

Checked by a model that did not write it: that holds for an uninterrupted verification, which is why a pause now ends it.
