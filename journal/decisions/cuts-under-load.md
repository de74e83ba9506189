# Cuts under steady load and above saturation

**Problem.** A backend can wait for only one lock. So the freeze's waits for the 16 ranges of a batch added up to more than its 0.6 s, although no transaction took over 0.2 s.
And a cut needs a probe within 0.5 s, which a stream with a growing lag never passes. [The bug](../bugs/steady-transactions-starve-cuts.md) names the tests.

## Stopping new writers

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Halve the batch down to one range | Impossible in a single cut, and a rollback of 128 ranges would take 128 pauses |
| Commit the mode `frozen` before waiting for the locks | It refuses the next statement of a transaction that holds the range, adds a quorum commit to the pause, and changes the protocol |
| Hold every writer of the move | One long transaction would delay all tenants |
| Hold in the routers the statement that would take a transaction's first lock of the batch | Chosen. It replaces the rule of the single cut. Only progress depends on it, so the Spin model is unchanged |

A statement by the old key can lock any range, and mostly locks none of a small batch. Holding those in every cut would delay all of them each time.
So that, and the wait for quiescence, begin with the first blocked freeze and last for the command. That freeze costs a pause of 0.6 s and a delay of 1.8 s.

A held transaction can have a row lock that a transaction of the batch waits for. After three blocked freezes the routers roll the latter back, as before, and now no new one replaces it.

## Slowing the writers

| Option | Verdict |
|---|---|
| Freeze until the stream has drained | The pause is as long as the lag |
| Lock the shard periodically | Above saturation a write can miss every gap, so its wait has no bound |
| A delay in the map, which routers add to each writing transaction | Chosen. It bounds each connection to 2 transactions a second, and each wait to 0.5 s |

The delay doubles every 2 s while the slowest reverse stream lags and the writers use over half of its rate, and halves while none lags. A stream that does not advance raises no delay, and ends one after 20 s. [Long batches](../bugs/long-batch-ended-write-delay.md) change both rules.
In one run with 140 inserts/s and an applier of under 100 rows/s, the delay reached 125 ms, the load fell to 32/s, and all ranges were back about 9 s after `abort`.

## What still stands in the way

- Connections that together write more than the stream applies even at 2 transactions a second each.
- The delay stays in the map while the controllers have no majority.
- A cutover slows no writer, and neither does the verification at the end of an abort. Both wait for the forward streams.

## A script that depended on the second freeze

`rollback-loses-keyless-writes-after-recopy` starts a new copy while the second attempt of a cut waits for a transaction. It took that attempt's lock request for its beginning.
An attempt after a blocked one now polls for writers for 450 ms, and requests the lock only for the last 150 ms. The script's set-up then failed in 3 of 6 runs.
It now waits for the first poll, which gives it the same 600 ms as before. Its assertions are unchanged, and it passed 9 of 9 runs.
