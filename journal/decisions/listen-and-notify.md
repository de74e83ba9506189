# LISTEN and NOTIFY through routers

**Problem.** Routers refused both, so listeners connected to every primary. After a cut they stayed connected to an old shard and received nothing.

| Option | Verdict |
|---|---|
| One connection to each shard for each listening session | Not built. 1,000 listeners on 320 shards are 320,000 backends. |
| Forward every notification to one shard | Not built. A trigger's notification would need a second commit or a two-phase one, on a shard that becomes the bottleneck. |
| A logged table that routers poll | Not built. It would survive failovers, but adds a row and its vacuum to each notification, and misses `NOTIFY` in stored code. |
| The router captures a client's notifications and sends them at the commit | Not built. It avoids the second participant of `BEGIN; NOTIFY; INSERT`, but reorders them with those of triggers, and cannot capture a qualified call. |
| **One listening connection for each router, role and shard; notifications stay in their transaction** | Built (`querypath/listen`). |

**Sending.** A notifying statement takes the lock of a range, as a locking read does. So it is never repeated after an unknown outcome, a cut waits for its
transaction, and a router with a stale map cannot notify on a shard that nobody listens to any more.

**Why no listener misses one silently.** A shard notifies only while it owns a range, or while it has queued notifications of a commit on several shards.
A feed reads both from the fence every second, after its `LISTEN` has taken effect. The hub fails, which ends its sessions, in each case that leaves a gap:

| Gap | Detection |
|---|---|
| The connection to such a shard is lost, or its primary is deposed | The socket, the map, the probe's timeout or the read lease |
| A feed connects late, or reconnects | The fence must show no owned range, and either no cut or the same epoch of ownership as before |
| A shard gains a range while its feed has no connection | The map |
| The map is stale | A connected shard's fence has a later epoch, or a cut stays pending while a feed has no connection, for 10 s |
| The router skips a whole move | `LastLayoutID` and `EverMoved` |

So the failover of a new shard during the copy, which can last days, ends no session. A switchover of a serving shard does, as on one server:
other routers can write to the new primary before this one listens there.

**Triggers with `NOTIFY`, or with their own `search_path`,** were refused because no override reaches them. In PL/pgSQL such a statement now gets a wrapper, as reads of the time do.
The wrapper of `NOTIFY` first used `PERFORM`, which sets `FOUND` and so changed the trigger's next test.
Rules and deferred triggers that notify still need one shard.

**The queue table is now logged.** A prepared transaction survives a failover. Its queued notifications did not, so a listener that had reconnected before `COMMIT PREPARED` got nothing.

**Memory.** The hub stores each notification once, in a linked list. A session refers to it only from its first pending notification, so a
transaction on a quiet channel pins nothing. A queue for each session would have needed a limit that grows with the listeners.

**Own notifications.** One server sends them before `ReadyForQuery`, with the session's own process ID. For a session that both listens and notifies, the router therefore waits for a probe of that shard's feed
before the first notification and after the commit. Other sessions send no further statement, and test one pointer for each request.

**Not kept:** the commit order of notifications from different shards. Independent commits exchange no message, as in `atomic-visibility.md`.
Checked by a model that did not write it: this is a trade-off, not an impossibility. Forwarding every notification to one shard would keep the order, at the cost in the table.


The table of gaps was checked against `querypath/listen`, by reading only, by a model that did not write it, which found no silent gap.
The missing order is a choice of cost, not an impossibility: forwarding to one shard would keep it. It would also allow merging the equal notifications of a transaction on two shards.
