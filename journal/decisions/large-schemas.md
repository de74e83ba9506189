# Thousands of partitions

**Problem.** With 730 partitions and six checks, a restarted router admitted no login. Creating 2,000 partitions took 6.7 GB on each new shard, and `abort` could overflow the lock table.
All times below are from one run on a shared, overloaded machine.

| Cause | Change | Effect |
|---|---|---|
| An `OR` made two catalog queries match a pattern against every constraint for each table | Two index lookups | With 1,460 partitions the definitions take 0.2 to 0.3 s instead of about 12 s. The query of the tables had taken 23 s. |
| Each router read the definitions every 5 s, with a fixed timeout of 5 s | [Only after a change](object-digests.md); the timeout doubles up to 80 s | One hash of the catalogs in each interval |
| One script created all tables of a new shard: 0.48, 1.7 and 6.7 GB for 500, 1,000 and 2,000 partitions | Resumable transactions of 200 objects | Memory and locks no longer depend on the number of tables |
| One transaction created or dropped all parked tables | Transactions of 100 tables | About 700 locks each |

A move has at most 6,000 tables and partitions. With 5,000 partitions and default settings, `cluster up` took 208 s, `start` from 1 to 2 shards 850 s, and `cutover` 45 s.

**Still open.** A migration reads all catalogs while it holds its locks. That is linear now, but adding a partition beside 1,460 others still blocked the table's writes for 3.8 s.
Reading only the changed objects needs a merge for each of six queries, and is not built. The trial creation on an attached new shard is still one transaction.
