# Unique sequence values across layouts

## Problem

Sequences are not replicated. During a move both layouts issue values, rows go both ways, and the move may be aborted at any time.

## Options

| Option | Verdict |
|---|---|
| Residue classes (`INCREMENT n`) | Every move changes the modulus, so the live shards must be altered. It also overrides the application's increment |
| Cap the old shards before the first cut, and advance them on abort | DDL on live shards at two critical moments, each of which must survive a crash |
| A central allocator | A round trip and a dependency on the controllers in the write path |
| **An interval for each shard, never reused** | Chosen. Only new shards are altered, and `MAXVALUE` makes PostgreSQL enforce it, against `setval` too |

The cost is space, and a shard that can run out.

## Sizes

Nothing was measured; this is arithmetic. 10^12 values last 31 years at 1,000 a second, and 9,007 such intervals fit below 2^53. For `integer`, a layout takes a quarter of
what is left. With a half, the tenth layout would get 2 million values for all its shards; with a quarter it gets 40 million.
Widths are multiples of the increment, because hi/lo clients treat one value as a block of that many.

## Cases that intervals alone miss

- The first version used the sequence's own maximum. Old dumps have `integer` columns filled by `bigint` sequences, where the second shard's first value would overflow. The narrowest column now counts.
- Rows loaded with explicit ids can be above every interval. Preflight reads the maximum of each indexed column that the sequence fills, and starts above it.
- Two controllers could both find a grant unapplied, and the slower one would restart a sequence in use. An advisory lock covers the check and the change.

## Values across a failover

`nextval` logs 32 values ahead, and only the call that logs gets a transaction ID. If that transaction is open or rolled back, other sessions commit its values without a flush, and a failover issues them again.
An insert is safe, since its own commit follows that record. An application that reads an id first, as Hibernate does, may store it on another shard, where no index would notice the duplicate.

| Option | Verdict |
|---|---|
| Advance every sequence after a promotion | No bound on the lost values is known, and attached shards fail over by themselves |
| Add `pg_logical_emit_message` to the statement's transaction | Does not cover a pinned transaction, whose commit comes later or never |
| **Answer after a heartbeat that was sent after the reply** | Existed already, and concurrent statements share it. Costs one quorum commit of latency for such a `SELECT`; not measured |
