# Simulating elections, cuts and two-phase commit

**Problem.** Intermittent fault tests failed four of seven CI runs. Some were real races, but a failure on real processes cannot be repeated, and one run tries about a hundred interleavings.
`failover.Decider` and `replicastep.ChooseAction` were tested apart, the cut's property test had no clock, and the resolver ran only against PostgreSQL.

## Options

| Option | Verdict |
|---|---|
| Rewrite the cut and the resolver as state machines | The tested code would be exact, but both are clear as sequential code with contexts. Not built |
| Goroutines in a `synctest` bubble, with delays hashed from the seed | Two events in the same nanosecond would run in parallel. By arithmetic that happens dozens of times in 2,000 seeds. Not built |
| **Coroutines for the models, goroutines for the product's code, one event at a time** | The watchdog and the resolver needed only an interface for their I/O. Twelve seeds that run twice give equal traces |

All three protocols share one world: the fence and the prepared transactions are in a simulated WAL, which elections can truncate.
A seed costs about 0.18 CPU-seconds, on a shared machine.

## Results

2,000 seeds found no fault in the product. The longest waits were 0.98 s after a crash, 1.33 s under the limit of 2 s, and 2.26 s after a silence.
They follow from the modelled durations, so they show the protocols' own delays and predict nothing about a machine.

| Bug that was put back | First failing seed | Violation |
|---|---|---|
| [The resolver is not woken by a failover](../bugs/resolver-waits-after-failover.md) | 823 | A write waited 1.02 s |
| [No election during a rewind](../bugs/no-election-during-rewind.md) | 12 | No commit in 20 s |
| [Any quorum elects after 5 s](failover.md#old-disks) | 6 | A lost commit |
| A silence timeout of 3 s | 70 | A write waited 3.55 s |
| A cut without its drain | 1 | A lost commit |
| A cut that commits after a failed step | 8 | Two homes |
| A decision that is deleted while a participant is absent | 44 | Part of a transaction |

## What did not work

The model and the scenarios were adjusted until they found these bugs, so the table does not predict how well they find new ones.

- Purely random faults found the old disk at seed 160 in one version of the model, and the deleted decision at seed 905 in another. Three directed scenarios, and a retention of 0.5 s, made that reliable.
- The resolver's bug adds at most 0.4 s. With promotions of up to 0.5 s, no seed exceeded 1 s. It shows only with failovers of up to 0.9 s, which [real machines](../measurements/real-machines.md) have had.
- The first violation was the model's: its agent repeated a promotion from a stale view, which the real one prevents by `promotedTerm`.

## Not modelled

Replay lag, hung disks, switchovers, replacements, attached shards, one-way partitions, and a lost majority of controllers. A stream is one commit on each follower, and every controller probes like the leader.
A cut that meets a failover may exceed the limits by 2 s, which is a known limit of the product.
