# The cost of a commit on several shards, and of a scan between cuts

**Problem.** A transaction on two shards took 12 times its direct backend CPU, and a sum between cuts 6.6 times.

Figures are backend CPU with prepared pgbench statements, in three alternating windows of 1.5 s, on PostgreSQL 18 without standbys.
The machine had a load of 140 to 200 on 32 cores, which more than doubles every figure, so only the ratios mean much.

| Change, alone | Statement | Direct | Before | After |
|---|---|---|---|---|
| The commit's statements stay prepared, with parameters | Two updates on two shards | 215 to 266 µs | 2,957, 3,144, 3,632 µs | 2,667, 2,593, 3,066 µs |
| The planner inlines `find_range` | A sum of 100,000 rows at 50% of a move from 2 to 4 shards | 15 to 17 ms | 60, 52, 57 ms | 42, 53, 39 ms |

**The commit.** Each shard parsed and planned up to seven statements, because the secret, the proof and a random lock timeout were in their text. Parameters gain about 15%, less than I had guessed.
Most of the rest is the four round trips to each shard and the rows of the decision and the tags.

**The scan.** The bounds come from an `IMMUTABLE` function, which the planner folds. Bounds in the SQL function's own body would be deserialized for each plan, about 100 kB of text at 4,096 ranges.
The first version raised the refusal of another layout while planning. Triggers call the function too, so the refusal now stays in a branch that runs only for a row.

**Not built.** A cheaper commit report. By reading, it could save about 40 of the 260 µs that a fan-out costs each shard.
