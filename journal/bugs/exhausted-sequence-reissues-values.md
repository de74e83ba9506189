# Shards issued the last values of an exhausted sequence again

Found by an independent tester (a model).

**How it showed.** One shard used a `smallserial` up to 32767, and others then issued 32763 and 32767.

**Cause.** When its class shrank, the exhausted shard was set to the final value of the smaller class, below what it had issued. The freed class was given away from there.

**Fix.** An exhausted shard counts as having issued everything up to the maximum.

**Cost.** Once one shard is exhausted, a shard whose class changes gets 2200H, although lower values were never issued.

**Tests:** `exhausted-sequence-reissues-values`.
