# Primaries return after a failover

## Problem

After the loss of one of three hosts, the 30 primaries of a test were divided 0, 16 and 14, and stayed so until an operator ran `switchover --spread`.
The next loss then fails over half of the shards instead of a third.

## Options

| Option | Result |
|---|---|
| The leader runs `switchover --spread` periodically | It would undo `switchover --host` before a reboot, and every placement that an operator chose |
| The old primary wins an election as soon as it has caught up | A host that fails repeatedly gets its primaries back before each failure |
| **Each group records the replica that it left in a failover, and the leader switches back to it** | Chosen. Only failovers are reversed, each at most once, and only if the primaries become more even |

The delay of 5 minutes is a guess, not a measurement. The failback is the operator's switchover without `--force`, so it has the same checks of slots and consumers.
A new leader starts the delay again.
