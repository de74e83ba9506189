# A shard stayed without a primary if its host failed during another replica's rewind

Found by CI, in `power-loss-before-former-primary-caught-up`. It is no regression: 0.3.0 has the same rules.

**How it showed.** No write within 60 s, in 10 of 80 runs with 0.1 to 0.6 s between the healed partition and the power loss. In each, the former primary had begun its rewind.

**Cause.** An election needs two standbys of three replicas, first as witnesses of the primary's silence and then as voters.
A rewinding one answered no probe, and its vote counted only if all replicas voted. It cannot finish without a primary.

**Fix.** If its disk is proven, the agent records the rewind in the group first. That replica then needs no probe to count toward the start of an election, and votes as a proven disk without a position.

This loses no commit. Those that it acknowledged precede the stored watermark, which the winner must reach, and it acknowledges none during the rewind. So every later commit is on the other voter.
The proof is in the agent's memory and ends with the first configuration that can acknowledge, so an old disk with a `rewinding` marker has none.

**Not covered.** If that agent restarts too, or its host had rebooted before the rewind, the election waits for the third replica, as with any unproven disk.

**Rejected.** Counting every refused TCP connection as a witness: it would also start elections that cannot finish.

**Cost.** Two etcd writes for each rewind. After such an election, writes wait for a base backup of the interrupted replica, which is the README's "A failover that needs a rewind".
All of 150 runs with 0.3 to 0.8 s wrote again.

**Tests:** `TestFailover_PrimaryHostFailsDuringRewind`, `primary_fails_during_rewind.txt`.

**A short partition now costs more.** An independent tester (a model) cut off the primary for 2.5 s during the rewind of a shard of 2 GB. The election cancelled the rewind and made the primary diverge, so writes resumed 10.9 and 14.0 s after the partition, against 0.5 and 1.3 s on 0.3.0. No row was lost.
The leader cannot tell that partition from a power loss, after which writes waited without a bound, so the fix stays. A longer timeout, or a preference for the former primary, was not tried.
