# The holder of a lock sees all of the previous holder's transaction

**Problem.** A transaction T commits on shards A and B at different moments. A session gets a row lock from T on A, and then reads B, where T is still prepared.
[isolation-level.md](isolation-level.md) accepted that window for reads, but with a lock it [loses updates](../bugs/row-lock-ended-before-its-transaction-was-visible.md).

| Option | Verdict |
|---|---|
| Commit the parts that only hold locks last | The tester's proposal. It fixes `FOR UPDATE` on a row that T does not write. If T writes on both shards, either row can be the lock. Not built. |
| The committing router keeps a session lock on each part until all have finished, and every write waits for those | Every write pays, and the lock ends with a router that crashes. Not built. |
| Every statement waits for its shard's prepared transactions | Every read pays, and one transaction in doubt stops its shards. Not built. |
| **Only a session that has written or locked on another shard waits, once for each shard** | Chosen. |

**Why it suffices.** Every part is prepared before any commits. So when the session gets the lock, T's part on B is prepared or committed, and B can list it.
A prepared transaction waits for no lock, so the wait cannot deadlock. The router cannot tell which write served as a lock, so each counts, also one that fails or commits by itself.

**Which transactions.** The name of a prepared part has a mask of 64 bits with its transaction's shards, and the wait is only for those that include a shard of the session's locks.
A cut can move a committed row away from A, so a transaction that is older than the last cut always counts. So does every transaction after the check of a generated key, which searches other shards.

**Transactions in doubt.** B cannot tell whether T is decided. After 50 ms the router therefore asks the coordinator and the shards of the session's locks, and stops waiting for a transaction that has not committed there.
The remaining names replace the mask in the next attempt. Otherwise, with commits that take over 50 ms, each attempt would find new ones and the statement would starve.
On a pinned connection the wait needs a savepoint. A write after 32 of them waits without asking, because more subtransactions would slow every snapshot.

**A coordinator that is down.** The first version held the session then. But a failover usually leaves such transactions, so most sessions that had written on the failed shard would stop on the others too.
If the coordinator does not answer, the router now also passes a transaction that was prepared after the session's lock, by its age on B's wall clock.
That is wrong only if a router has failed between two steps of a commit, the coordinator is down, and B's clock has been set back meanwhile.
A session whose lock followed the `PREPARE` stays held until the failover. The exact alternative, a snapshot after every write and the coordinator's transaction ID in each name, was not built: every write would pay a step.

**Not covered.** A session that learns of T from another session, and has got neither a lock nor a notification itself.

**Cost.** No round trip. A session that only reads, or stays on one shard, sends nothing more.
Otherwise the first statement on a shard after a write elsewhere has one more step, which calls no function unless the server has a prepared transaction. A batch of point reads shares that step.
