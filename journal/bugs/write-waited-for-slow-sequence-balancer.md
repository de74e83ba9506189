# A write waited for a balancer that had slowed down

Found by `direct-ddl/warm-connection-misses-direct-ddl`, in a CI run with 20 to 57% steal time.

**How it showed.** An insert that used a directly created sequence got `40001` after the hold timeout of 10 s. The leader logged nothing about that sequence.

**Cause, by reading.** The leader accepts such a sequence in the loop that balances the sequences. That loop pauses for 50 times the duration of its last pass, up to 30 s, because no client once depended on it.
A pass of over 0.2 s therefore outlasts the hold timeout. The duration of the pass in that run was not logged.

**Fix.** The pause is at most 4 s.

**Cost.** Where a pass takes over 80 ms, the leader reads the sequences up to 7.5 times as often. Not measured.

**Test.** That script, unchanged. It shows the bug only on a slow machine.
