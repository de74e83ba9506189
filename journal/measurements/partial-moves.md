# Partial moves

All runs shared 32 cores with other tests, at a load average of 30 to 270. Counts hold, and times are upper bounds.

| Run | Result |
|---|---|
| `bench local --replicas 1 --gigabytes 0.32 --write-rate 100 --read-rate 200 --expect-faults --script 'run --add-shards 1; retire --yes'` | From 16 to 17 shards, 19 MB of 320 MB were copied. A 17th is 18.8 MB. The largest shard then had 1.09 times the mean rows. No client error |
| The same load, with 10 MB on each shard and `run --source-shards shard1_001 --shards 2; retire --yes`, once each | 2.9 s among 4 shards and 4.1 s among 64, of which planning took 0.5 and 1.4 s. The p99 of all reads and writes went from 2.2 and 8.4 to 2.5 and 9.8 ms among 4, and from 2.6 and 11.6 to 7.7 and 24.8 ms among 64 |
| `go test ./test/e2e -run TestPartial_Consecutive -timeout 40m -partial.moves 40 -e2e.timeout 38m` | Ten splits, additions, isolations and merges each, all with a rollback. The checker passed 629,494 requests without a client error, and the longest write waited 1.6 s. Shard names passed the 32nd layout |
| `bench faults --partial`, seeds 1 to 3 | The checker passed all three, with 40 faults. Seeds 1 and 2 exceeded the time limits in three failovers: 2.2 and 3.3 s after a crash, and 4.4 s after a pause |

The fault moves were not repeated on an idle machine, so they are only in the long set. The other shards' p99 was not measured separately, so a bound of 10% is not shown.

Without `retire`, the benchmark first reported lost rows, because it read only the new shards. It now refuses to check a partial move in that state.
