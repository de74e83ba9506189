# In-doubt transactions blocked writes after their coordinator's failover

**Found by** CI, in [the same failure](held-statements-close-their-connections.md) of `TestMove_SeededFaults/seed_2`. 0.3.0 has it too.

**Symptom.** Two prepared row moves were rolled back 0.87 s after their coordinator had a new primary. Writes waited for them beyond the 1 s limit.

**Cause.** The resolver scanned every 400 ms, and asked the coordinator only about a transaction that two scans had found. A failover did not wake it.
That explains up to 400 ms of this delay, and up to 800 ms after a faster election. The logs do not show where the rest went; busy cores are likely.

**Wrong guess.** That a lock of `retire`, with its timeout of 0.7 s, blocked the decision. The only lock timeouts in the logs were those of clients.

**Fix.** A new primary of any shard starts a scan, which resolves the transactions of that coordinator at once.

**The first fix was incomplete.** An independent tester (a model) saw its test fail intermittently. All participants now asked at once, and the loser of the decision's try-lock took the coordinator for undecided.
It now reads again unless the coordinator holds the lock.

**Cost.** One query of `pg_prepared_xacts` on each primary for each failover.

**Test.** `TestResolver_ResolvesWhenTheCoordinatorHasANewPrimary`.
