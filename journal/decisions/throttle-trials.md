# The throttle tells the move's effect from noise by trials

**Problem.** In the first full-size move the status named `latency` in 97% of the samples, at a third of the best rate, although the application was no slower than before the move.
That run kept no probes. The second one did, and four causes were found by reading, simulation and a replay of those probes:

1. **Isolation was all or nothing.** One scanned primary, as in the first run, gave all 16 shards a tenth of their margin.
2. **The shares held sources back.** The rate rose only to twice what the largest source achieved, and the others got their part of it, down to a tenth. In the second run that limited 14 of 16 sources for 70 s, and the status called it `latency`.
3. **Any rise above the baseline counted against the move**, and the baseline is up to 40 s old.
4. **The probes ran on the scanning hosts**, and so included those hosts' cores and links. Its size was not measured.

The simulation also showed the opposite fault: the mean over 16 hosts never noticed a move that delayed one of them, because a commit counted at most 10 margins.

## The design

- The host of a serving primary probes it. Each such host has its own margin: a quarter of its baseline, or the whole baseline if its shard is isolated.
- A **trial** compares one quiet interval with the two busy ones on each side. A rise starts one. The mean excess of all hosts counts up to three times the trials' effect, and a sixth of it always counts.
- A single host counts if three consecutive trials show an effect on it, and may get three margins.
- Where commits take under 2.8 ms, the limit is 10 ms whatever the cause of a rise is, so the whole excess counts as before.
- The rate may rise to twice what any host needs for its share.

## Replay of the second full-size run

887 intervals of 8 to 17 hosts' probes, which the rate does not affect. Each host can send 200 MB/s. Cells are the part of that which was permitted, from the first interval, and the range for four later starts.

| Hosts | Before | After | Before, equal shares | After, equal shares |
|---|---|---|---|---|
| All isolated | 0.63; 0.51 to 0.61 | 0.97; 0.97 to 0.98 | 0.99; 0.99 | 0.98; 0.97 to 0.98 |
| One is not | 0.23; 0.49 to 0.58 | 0.95; 0.94 to 0.95 | 0.48; 0.95 | 0.95; 0.95 |
| None is | 0.23; 0.49 to 0.58 | 0.58; 0.86 to 0.92 | 0.48; 0.95 | 0.65; 0.89 to 0.92 |

So the shares and the isolation of each shard gain the most. The trials gain little speed, and cost some where the old baseline happened to be high.

## Simulation

`noise_test.go` has the model: lognormal commits with bursts, drift and slow episodes on each host and on all together, and an exponential delay from the move. Its noise levels and effects are guesses.
Cells are the mean rate as a part of the capacity and the p99 over its limit: the median of 24 seeds that were not used for tuning, with the worst in parentheses. Runs last two minutes, and no host is isolated unless stated.

| Hosts, effect | Best fixed rate | Before: rate | p99 | After: rate | p99 |
|---|---|---|---|---|---|
| 16 quiet, a queue | 0.69 | 0.44 | 0.49 | 0.44 | 0.49 |
| 16 quiet, on one host | 0.38 | 0.96 | **7.52** | 0.35 | 0.83 (0.91) |
| 16 noisy, none | 1 | 0.81 (0.47) | 0.80 | 0.82 (0.68) | 0.80 |
| 64 noisy, none | 1 | 0.77 (0.41) | 0.80 | 0.79 (0.71) | 0.80 |
| 16 noisy, a queue | 0.66 | 0.22 | 0.83 | 0.22 | 0.82 |
| 16 noisy and isolated, a queue | 0.66 | 0.70 | 1.26 (1.61) | 0.58 | 1.03 (1.46) |
| 16 noisy, a knee | 0.52 | 0.37 (0.25) | 0.83 | 0.40 (0.30) | 0.83 |
| 16 noisy, on one host | 0.38 | 0.64 | **4.72** | 0.30 | 0.92 (1.04) |
| 16 noisy and isolated, on one host | 0.38 | 0.98 | **7.33** | 0.42 | 1.46 (2.18) |
| 16 noisy, a queue that drains in 2 s | | 0.43 | 0.95 (1.35) | 0.56 | 1.11 (1.40) |
| 16 noisy, on one host, drains in 2 s | | 0.78 | 5.52 | 0.81 | **5.35** |

When an effect on one of 16 noisy hosts begins, the rate halves after 3.1 s (at worst 4.4 s), against 24 s or never.

## Real processes: no gain was shown

3 to 3 shards on four cores that other jobs also used (load average 130 to 220 on 32 cores), so no host was isolated. The sources' walsenders were stopped for lognormal times, whose scale changed up to threefold every 4 s.
Cells are the seconds of the phase `copying`, with the write p99 in ms before the move and in that phase. The runs alternated.

| Move | Before | After |
|---|---|---|
| 0.8 GB, defaults; the move saturates the cores | 16.8 (103, 121), 31.4 (92, 101), 28.1 (88, 257) | 18.4 (72, 123), 41.1 (103, 139), 33.4 (103, 172) |
| 0.15 GB, between 0.3 and 4 MB/s for each host, whose rows would take 13 s | 48.1 (99, 97), 38.6 (101, 137) | 44.7 (92, 114), 46.9 (103, 153), 55.3 (121, 108) |

The new loop was 10 to 30% slower in each pair of the first row. In the second row both loops stayed far below the maximum rate. The cause was not examined, and the probes were not logged.

## What failed

| Variant, on the seeds for tuning | Harmless, 16 and 64 noisy hosts | Why not |
|---|---|---|
| Believe only the trials, and update the baseline in each | 0.93, 0.89 | A queue that drains in 2 s looks like noise, and enters the baseline. With a fixed cap on a commit, a drain of 0.4 s sufficed |
| Also count a sixth of any excess, and a commit's logarithm above the cap | 0.90, 0.84 | The p99 was still 4.8 times its limit after the onset of such a queue |
| Also update the baseline only every 5 s | 0.87, 0.80 | 1.6 times |
| **Also let that trial drain for up to 1.5 s** | 0.85, 0.79 | Chosen: 1.2 times, against 1.5 before |
| Three times the trials' effect for a single host too | 0.84, 0.70 | One of 64 hosts always passed three trials by chance |

The test "keeps the floor however slow commits get" now starts from 1 ms instead of 10 ms: on slow hosts, a drift that the rate does not affect is no longer meant to reach the floor.

## What stands in the way

- On noisy hosts that are not isolated, an added delay could be five times the margin before the p99 rises by a quarter (0.22 against 0.66). A delay that multiplies the latency could not, and the mean cannot tell the two apart.
- A slowly draining queue on a single one of many hosts is not noticed, as before.
- A host with several primaries probes one of them.
- The real moves above, which the simulation does not explain. Neither a quiet machine nor separate machines have run the new loop.
