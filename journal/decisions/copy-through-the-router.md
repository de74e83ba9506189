# COPY through the router

**Problem.** psql's `\copy` and the drivers' bulk interfaces need COPY. COPY takes no parameters, so it cannot carry the fence's assertion as other statements do.

| Option | Verdict |
|---|---|
| Forward COPY, with the assertion inlined as constants | A second path through retries, cancellation, leases and OID translation. `COPY (... ORDER BY ...)` would need a merge of COPY lines. `COPY FROM` must parse every row anyway, to find its shard, and keep all rows for a retry. |
| Run `SELECT` and `INSERT`, and convert the format in the router | Chosen. Every guarantee of those statements applies, and memory is bounded by two batches. |

Statement triggers and immediate foreign keys therefore apply to each batch. A batch is routed as an `INSERT`, but each shard now gets its rows
by a `COPY` that follows the assertion in the same round trip; [two-phase-commit.md](two-phase-commit.md#measured) has the gain.

A property test compares the reader and the writer with PostgreSQL's on random lines. It showed one difference, which stays: PostgreSQL accepts a malformed header line, and the router refuses it.

## Speed

`COPY FROM` loaded a third of the direct rate. Each batch was an `INSERT` of 8,000 parameters, which the router planned, had a shard describe, routed twice,
and cut into one text for each shard, only to send `COPY` instead. The router and the shards took turns.

`go run ./bench/router --shards 1,4 --run copy-from`, one replica on tmpfs, on cores with a load average of 20 to 60. Rates varied by up to 1.6 times between equal runs, CPU times by 15%.

| Rows/s (router's µs for each row) | Directly | Before, 1 shard | After | Before, 4 shards | After |
|---|---|---|---|---|---|
| 500,000 rows of 130 bytes | 215,000 to 350,000 | 82,000 (7.3) | 188,000, 195,000 (2.8, 2.7) | 62,000 (13.7) | 398,000, 374,000 (3.5, 3.2) |
| 50,000 rows of 1.5 kB | 47,000 to 88,000 | 26,000 (45) | 45,000, 49,000 (16, 14) | 16,000 (46) | 85,000, 99,000 (18, 13) |
| 300 times 100 rows | 69,000 to 89,000 | 22,000 (18) | 47,000, 61,000 (12, 10) | 9,800 (33) | 26,000, 38,000 (24, 18) |

| Change | Gain by itself, on 4 shards, in two runs without and with it |
|---|---|
| The plan of a one-row `INSERT` routes each row of a batch | Router: 13.7 to about 3.5 µs for each row, since removing any one of the others changes that time by at most 0.3 µs |
| Batches double up to 64,000 values | PostgreSQL: 6.2, 6.2 to 4.1, 4.9 µs for each row |
| A goroutine decodes the next batch | 196,000, 319,000 to 224,000, 357,000 rows/s: 13% in both pairs, but within the noise |
| Values share blocks of 32 kB | The reader alone: 0.47 to 0.40 µs for each row, best of 50. Not visible in the whole |
| A message of 8 kB or more is allocated once | Growing its buffer was 38% of the reader's samples; the gain was not measured alone |

One shard stays at 55 to 65% of the direct rate, because routing, encoding and sending a batch still alternate with storing it.
During a move, the fence's row trigger is the limit: PostgreSQL takes 15 µs for each row, and 4 shards load 180,000 rows/s.

| Not built | Reason |
|---|---|
| Reading the next batch in the session, between the send and the reply | A client that pauses would delay a shard's error, and the release of the transaction's locks. |
| Sending a batch before the previous one's reply | A refused batch is retried behind its savepoint, under another map, so the next one would have to be undone too. |
| Encoding rows in the reading goroutine | Binary values need each shard's OIDs, and with 4 shards that goroutine is already the busier one. |
