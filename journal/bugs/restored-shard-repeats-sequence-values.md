# A restored shard repeated sequence values

Found by an independent tester (a model).

**How it showed.** After the restore of one shard, new invoices got the numbers of rows on an intact shard, if the application had called `nextval` itself.
If the backup preceded a change of the residue classes, plain inserts stored about 70 duplicate primary keys.

**Cause.** The repair only skipped the stored values of indexed columns whose default names the sequence, and reopened the shard with the class of its backup.

**Fix.** The repair first shrinks overlapping classes, which is safe without the absent shards. It then advances the shard past every other shard's position, because those can have used its class.
The leader stores a watermark of each sequence from the readings of its balancer, and a shard with a known loss continues 100,000 calls above the highest of these values.
A shard that is back in an inherited interval leaves it in the same change that shrinks its class. With two changes, `restored-shard-exhausts-its-interval` ran out of values between them.
The balancer pauses until then, because the class that the shard had before its loss seems free.

| Option for the lost values | Verdict |
|---|---|
| Scan every integer column | It reads all data, misses text and values outside the cluster, and takes a timestamp for a key |
| Never use the shard's classes again | Exact, but the lost class is unknown, and each restore would give up a part of the values for good |
| Reserve blocks, bounded by `MAXVALUE` | Exact. [sequence-classes.md](../decisions/sequence-classes.md) shows why the refill stalls writers |
| A large fixed jump | It overflows `integer` columns and formatted numbers that the catalogs do not connect to the sequence |
| **A watermark and a margin** | Chosen. Writes pay nothing |

**What remains.** The margin is an assumption about the rate, not a proof: over 90,000 calls on one shard after the leader's last reading can be repeated.
A follower that is absent during the repair is compared only by the balancer's next pass after its return. `restored-shard-repeats-values-beyond-margin` shows the first case, as an expected failure.

**Cost.** A gap of 100,000 times the shard's stride after a restore. One etcd write for each 10,000 increments, at most one a second. Each repair reads the positions twice more.

**Tests:** `restored-shard-repeats-values-of-standalone-sequence`, `restored-shard-serves-with-outdated-residue-class`, `TestCluster_RestoredShardSkipsLostValues`.
