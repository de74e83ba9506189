# The backlog after a failover

**Problem.** `TestMove_SeededFaults/seed_2` kills a primary 34 ms into `retire`, and writes waited up to 2.3 s against a limit of 1 s. The failure repeats on 5 cores, where the load alone takes 4.

## Where the time goes

One failover on 10 shared cores, with every statement logged. The times are from the start of the injection, which sends the signal about 30 ms later.

| Until | ms |
|---|---|
| The standbys detach | 130 |
| The winner is promoted | 190 |
| A standby acknowledges the first commit | 350 |
| The held insert has ended | 520 |
| Both held reference writes have ended | 960 |

No fixed sleep or poll interval is among the large parts. The steps lack CPU, and two things take it just when the quorum returns:

- The routers opened 35 connections to the new primary. Each backend plans `describe_objects` and compiles the fence's functions: 84 binds of `check_relations` took 2.0 s in all.
- The controller repeated the interrupted start of the verification after 250 ms. Its catalog queries on all primaries took 1.8 s in all within 0.95 s.

## Decision

A role pool that replaces one of an earlier primary starts with a limit of 4 connections plus its predecessor's mean usage, which doubles every 500 ms. It has no limit while no connection has been released for 250 ms.
A verification starts no earlier than 2 s after a failover.

## Runs

The longest wait for each of four crashes during `verify` and `retire`, in ms. One run each, on 10 cores that other work shared unevenly, so they establish nothing.
These runs used a prototype whose limit grew linearly.

| | Insert | Reference write | Probes over their limit |
|---|---|---|---|
| Before | 792, 618, 1304, 854 | 1405, 818, 2799, 1393 | 9 |
| Only the later verification | 432, 391, 969, 491 | 629, 413, 1991, 729 | 2 |
| Both; 4 connections and 10 more per second | 751, 595, 679, 735 | 954, 800, 960, 1067 | 1 |
| Both; 3 connections and 4 more per second | 469, 591, 561, 598 | 594, 564, 688, 689 | 0 |

The limit alone, in two pairs of runs on 5 saturated cores each, changed the probes over their limit from 35 to 40 and from 28 to 6.

**A shorter wait is not established.** Later runs used the final code on a machine with a load average of 140 to 200, where the cluster got 3 to 5 cores. In two alternating pairs it was worse:
25 and 11 probes over their limit, against 15 and 3. A build that changed its behavior between the crashes of one cluster showed no difference beyond the noise. These are the medians and ranges of ten crashes each, in ms:

| | Insert | Key update | Reference write |
|---|---|---|---|
| Before | 1122 (88 to 1709) | 1240 (459 to 2333) | 1819 (552 to 3600) |
| Only the later verification | 1024 (160 to 2133) | 1048 (531 to 2548) | 2118 (1018 to 5036) |
| Both | 1180 (222 to 2278) | 1158 (576 to 2386) | 1609 (1103 to 3516) |

The ordinary load alone nearly saturates so few cores. The comparison on reserved cores is still open.

**Wrong guesses.** The DDL of `retire` and the burst limit take no part: the crash precedes the phase `retiring`. The 13.7 s until the cluster was healthy are the duration of `retire`, not of the replica's recovery.
`pg_stat_statements` showed no dominant statement in the ordinary load.

**Cost.** A verification that would start within 2 s of a failover or switchover starts up to 2 s later. A burst right after one, far above the former usage, waits for released connections.
