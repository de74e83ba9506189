# Predicting the primaries' CPU after a move

**Problem.** A statement without the new key runs on every shard. The plan listed such statements, but started a move that they would saturate from the first cut on.

| Option | Verdict |
|---|---|
| Measure the primaries' present CPU, and scale it | Not built. Attached servers do not report it, and a machine's busy cores include standbys, routers and neighbors |
| Run the sampled statements on the old shards and time them | Not built. A sampled write cannot be repeated, and the time on an old shard says little about the fixed cost on 256 new ones |
| **A fixed cost for each shard that a statement uses** | Chosen. It is a lower bound, so a refusal is rarely wrong |

The constants come from a model's measurements of 87fac18 on PostgreSQL 18, with 2 to 4 shards: a routed point read took 34 to 63 µs of backend CPU, and a fan-out 264 to 294 µs on each shard.
A lookup counts as two point reads, which is its least possible cost.

A move that does not raise the figure is never refused, since it is the remedy for an overloaded cluster.

**Not done.** The prediction was not compared with a cluster that a move has really saturated. It assumes equal loads on the new shards, and ignores the time between cuts, when a fan-out uses both layouts.
