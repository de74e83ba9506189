# A restore point is checked, not assumed

## Problem

Five shards were restored from a copy of their archives that was taken under 400 transfers a second. The balances summed to 435,682 instead of 400,000, because each archive ended at another time.

## Options

| Option | Result |
|---|---|
| One `recovery_target_time` | Gave the right sum in one trial with one clock. A transaction whose participants commit on both sides of that time is still partial once its decision is deleted, and clocks differ |
| A lock that blocks every commit on several shards, as `citus_create_restore_point` takes | Not built. A paused command would block those commits, and the lock would be a second mechanism beside the routers' hold |
| The routers' expiring hold, and a check afterwards | Chosen. Safety needs no hold and no clock: the attempt counts only if no transaction is prepared afterwards and no shard's digest of commit tags has changed. `backup/point.go` has the argument |

The same check refuses an attempt during which the map's epoch or a primary has changed, so no cut or migration is partial either.

## The restore

The restore rebuilds the whole cluster from empty directories, through the existing restore of the map. Replacing shards under running controllers would leave them a map from a later time, with ranges that the restored shards never owned.

A point's file names its base backup, which was complete before the point was written, so no clock orders them. After a restore to an earlier point, the newest base backup can be on an abandoned timeline. The next point therefore checks the backup's end against each primary's timeline history.

Lookup entries are stored before their rows commit, and outside that transaction, so a point can have a row without its entry. The repair that follows every restore already distrusts those indexes.

## Not done

The base backups are plain copies, without compression, increments or retention. pgBackRest has those, and can recover to the point's name; that was not tested.
