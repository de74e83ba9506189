# Group commit of the tail, and reporting convergence

## Group commit

**Problem.** Each source released changes every 10 ms, and each request was a quorum commit on its destination. On separate machines the tail of 900 writes/s cost 11 cores, mostly for such commits.

| Option | Judgement |
|---|---|
| A longer interval at the source | Commits still grow with the number of sources. |
| The destination waits between commits | A request that is waiting there cannot learn of a barrier, and the lag is two intervals. |
| Send times that all sources derive from the clock | Chosen. The destination waits only 3 ms, and a barrier ends the wait at the source. Clocks that disagree cost commits, nothing else. |

Destinations have different offsets, so that those on one machine do not all commit at once. The interval is 30 ms, which leaves room under a lag of 100 ms,
and 240 ms for a source with under 100 changes per second and destination. A barrier shortens the delays only when a stage passes it;
before, any waiting barrier made a lagging reader query its standbys in a loop. The saving in commits was not measured by itself.

## The inbox

The drain and the tail shared one mutex, so a slow drain stopped the slots. Now the tail only takes the applying mutex if one of its streams is streaming,
and only a drain that is likely to be the last excludes the tail. `TestWorkflow_ReportsAnInboxThatDoesNotDrain` blocks the drain and watches the tail go on.

## Convergence

Operators think in writes per second, but log that is not decoded has only a size. So the rates are shown in changes, the write rate estimated from the recent changes per byte,
while the verdict uses exact quantities: bytes of undecoded log and of unacknowledged changes, and changes in each inbox. The lag uses only the agent's clock, sampled at each release.

With the applier paused for 60 s at 11,000 changes/s of narrow rows, the status showed 60.0 s of lag, 10,935 writes/s, 0 applied and the destination's name. The stream converged 2.5 s after the pause (shared machine).

## The `hot` benchmark

At 6b9752e and its parent it did not finish within 200 s on an idle 32-core machine, with or without the whales (two runs each). `start --wait` took 117 and 66 s with them and 61 and 58 s without,
verification 13 to 16 s, and the cutover was still running after 39 to 103 s. [hot-shard.md](hot-shard.md) continues from here. A wrong guess about the benchmark's duration cost its lag and backfill figures, which are printed only at the end.

Two smaller runs on ten cores of a shared machine did finish. With 4,000 writes/s (4 to 8 shards) PostgreSQL saturated the cores, the load queued for up to 11 s, a cut took 267 ms (median), and the steady lag was 276 ms (p50).
That suggests CPU saturation in the full run too. With 2,500 writes/s (4 to 4 shards) the checker passed, and the steady lag was 47 ms (p50) and 164 ms (maximum).
During its cutover the lag was 229 ms, probably because a stream that had just become busy needed seconds to notice. The interval now follows the last 250 ms; that was not measured again.
