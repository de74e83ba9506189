# Router memory

**Problem.** Each limit applied to one statement, and a syntax tree is several hundred times its text. Nothing bounded the sum.

Peak resident memory and time with psql clients and 2 shards, each case on a new router. The 32 cores had a load average of 10 to 20 before and 50 to 120 after, so times are upper bounds.

| Case | Before | After | Cause of the gain |
|---|---|---|---|
| 20 `INSERT`s of 1 MB | 3,397 MB, 12 s | 151 MB, 2.4 s | Row shapes |
| One `INSERT` of 15 MB | 2,232 MB, 30 s | 125 MB, 6.4 s | Row shapes |
| An `IN` list of 15 MB | 2,146 MB, 43 s | 136 MB, 11 s | Items after the 10,000th are one parameter |
| One parameter of 200 MB | 973 MB | 429 MB | One exact allocation, which the portal keeps |
| Four of them | 2,913 MB, 8.9 s | 618 MB, 11 s | The budget |
| Four results of 200 MB | 1,971 MB | 618 MB | The budget |
| 20 `UPDATE ... FROM (VALUES ...)` of 1 MB | 2,499 MB, 9 s | 683 MB, 35 s | The budget: two run at a time |

**Less amplification.** Parsing a long `INSERT` in chunks would bound the memory but keep the time. Parsing one row of each shape removes both, and its template is cached.

**The budget.** Callers reserve estimates before they allocate. A Go memory limit was rejected: it does not see the parser's C memory, and cannot make work wait.

- The planner has its own half. It waits for nothing while it holds memory, so a session that holds a message can always get its plan.
- In the other half, a holder that needs more waits only if that fits beside the memory of all other waiters. Otherwise it fails at once, so there is no cycle. A cycle through a row lock ends with the timeout.
- Large holders leave an eighth free, and each session has 256 KiB without asking, so a small statement takes no lock.
- A plan counts once for all prepared statements that share it. Counting it for each would refuse an ordinary application with thousands of sessions.

**Wrong guess.** One cost for every token was off by a factor of five between statements. A rewrite took 1,000 bytes for each constant, 1,600 for each column name, and 5,000 for
a name in `ORDER BY`, which the merge column repeats. Commas and brackets cost nothing.

**Not counted:** socket and TLS buffers, the texts of views, and a transaction's savepoint names. Settings and the statement caches of shard connections have their own limits.
