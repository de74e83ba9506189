# What no software can fix

Each proof gives two histories with equal inputs and different right answers, or a resource that does not exist. A model wrote them. `docs/guarantees.md` states each as an assumption.

**An omitted shard.** Take two range shards with the bound 100, and the same two beside a third server with the keys from 200, without a sequence. The file and every byte of the listed servers are equal.
Refusing both refuses every complete list. So `attach` and `retire` show what was found (`attach-accepts-omitted-shard-without-sequence`).

**A clone of a host.** A host that reboots onto a migrated disk and a clone with its address, disk and credentials send the same messages. The first must acknowledge commits again, or a reboot would need an operator.
A commit is then on the primary and the clone, and losing both loses two disks. The original's disk ID is no longer the recorded one, so the election waits for the primary (`clone-with-host-address-acknowledges-commits`).

**A lost primary in an archive outage.** WAL grows without a bound while the archive is down, and the disks are finite. So either writes stop or some WAL has fewer copies than a loss needs.
Stopping would turn an outage of the backups into one of the application, although no commit is at risk. An operator who prefers that can raise `max_slot_wal_keep_size` up to the disks.
The gap is reported until a base backup (`archive-outage-beyond-retention-and-lost-primary-leave-gap`). `recovery_target_lsn` would make the restore fail too, but it stops at the start of the newest segment and loses its commits.

**Commits that a restore lacks.** A write to one shard is only on its replicas and in its archive. If all replicas are lost before it is archived, no copy exists.
Archiving before each acknowledgement only adds a fourth replica. What other shards still know is [repaired or listed](restore-repair.md) (`partial-transaction-is-listed-until-acknowledged`).

**A restore without a trace.** Snapshot every disk of a shard, commit a write, and restore the snapshots before any other node has stored something about that write. All stored state then equals that of a power loss at the snapshot.
Only a durable write outside the shard for each commit would differ. Older snapshots are [found by probed positions](restore-repair.md), on managed shards as on attached ones.
The proof needs every node that saw the write to forget it. A router that keeps running knows a later heartbeat than the stored position, and could learn each commit's position at a cost to every write.
So a snapshot from the last 2 s before the shard stopped is undecidable only if those routers restart too. So every restart without a proof is repaired.
That cost is necessary. After a router's last heartbeat, let its client add 1 to a row, and take the snapshot. Or let a client of another router, which then restarts, send the same statement, take the snapshot, and then let the first client send its own.
The restored disks are equal, and so is every reply that the first router has received. Only the second history has lost a commit. So each write must carry or return an identifier, or both histories must be repaired, the first of which is any power loss.
Nobody else has checked this paragraph. [The options](restore-repair.md#snapshots-that-are-newer-than-the-last-probe) include that repair, which was built. A snapshot of the memory too restarts nothing, so the leader finds it only by a flush position below that of its previous probe. Otherwise it equals a pause, unless each write pays.

**A refused restore of the map.** After a cut, a write is acknowledged once the new shard has it, and reaches the old shard later. With the new shard lost, the old one is equal whether or not such a write exists.
Serving it could return a stale row. A synchronous reverse stream would avoid that, but only by making the old shard a further replica in every commit (`restore-is-refused-without-owning-shards`).

**A drill with its own quorum.** A listed standby is promoted and commits through a standby, and the primary does not answer the leader. The primary can be dead, or cut off and committing through another standby.
The leader receives the same messages, and must follow in the first case. If it has seen later WAL, it repairs the shard (`promotion-of-lagging-standby-is-not-repaired`).

**A standby that no leader has seen.** With `ANY 1 (x, b)` and the listed standby `b`, `x` is either the primary's own name or an omitted standby that connected while no controller led.
Once the primary is down, the listed servers answer alike, and the first case is the ordinary failover of two servers. Routers' heartbeats could narrow this, but not close it, because they too can be lost.
An attempt counted `x` as an omitted standby after every gap in the probes. `drill-takes-over-beside-standby-with-only-spare-name` then passed.
But two servers with both names in the setting, whose primary crashed while the controllers were suspended, had no primary 30 s after the promotion, and needed `cluster attach`. Without the change, routers followed it. So the change was dropped.

**A cut during an outage.** After the owners have closed a range, the decision is a write to etcd. Without a majority, an owner cannot tell a committed decision, after which the followers accept writes, from a lost one.
Serving in the first case is a stale read. Letting the shards decide only moves the majority to them: no atomic commit is non-blocking under partitions. Without a primary, nobody has the range's current rows (`cut-holds-reads-without-controller-majority`).

**A failover that needs a rewind.** Of three replicas, one is lost and one has diverged. A commit that is acknowledged with one valid copy does not survive the next loss, so writes wait for the rewind, whose duration grows with the divergence
(`power-loss-before-former-primary-caught-up`). The election's own wait of 5 s for the absent replica is not proved necessary.

**A password change.** A SCRAM login needs the client key, which the verifier does not reveal and which a router learns only from a client's login. After a change, the old key is refused.
Logging in as a privileged role and switching would let the application's code switch back. So the session ends (`password-change-breaks-open-sessions`).
This proof covers only attached shards, whose logins need passwords. On managed shards, certificate logins for routers would be a fix, at the price that a router can be every role.
That is not built, so the script runs on managed shards, requires that the session continues, and is a known issue.

**The text `now`.** The input functions of the time types return the start of the backend's transaction for that text. Stock PostgreSQL takes that start from its clock, and no setting, function or message changes it.
So a fix must replace each conversion, and a refusal must notice it. A conversion can be inside a compiled function, such as `populate_record` of `hstore`, or in SQL that a function builds at run time, where nothing can be replaced.
Take such a function that converts a text from its own table and stores the result plus one hour, and two histories: the text is `now`, or it is the timestamp at which that shard's transaction will start.
The definitions, the statements, the replies and the written rows are equal, and the conversion sets nothing that SQL can read. The first history needs another value or a refusal, and the second needs this value.
Only the text differs, and since the function can compute it from any data in any way, no test of that data finds it. Refusing both refuses every write on several shards that parses a timestamp in stored code or from JSON, which is ordinary.
This proves that no complete mechanism exists without a library or a file on the servers. It does not prove that no further single form could be rewritten. [What is built](converted-now.md) adopts or refuses the unchanged stored value (`converted-now-of-any-form-is-time-of-each-shard`).

## Verdicts

The proofs were checked by a model that did not write them, by reading alone.

| Proof | Verdict |
|---|---|
| Omitted shard, clone, archive outage, commits that a restore lacks, refused restore of the map, drill with its own quorum | They hold. |
| A standby that no leader has seen | It holds for today's inputs. Asking for each server's standby name at `cluster attach` would decide the case. |
| A cut during an outage | It holds for the ranges that are already closed. |
| A restore without a trace | It holds only for a snapshot that is newer than everything that other nodes know. Older snapshots of managed shards were detectable, and are now repaired. A router's heartbeats can be up to 2 s newer than the stored position, and are not used. Such restarts have since been repaired. |
| A failover that needs a rewind | It holds only for the rewind. The election's wait is 5 of the 8 to 9 s, so the script keeps its limit of 3 s and remains a known issue. |
| The text `now` | It holds only for a compiled function or dynamic SQL that compares or changes the converted value, and the assumption now says so. Arrays, ranges, reference tables and evaluated inserts have the shard's time unchanged, so a check could find it. Casts in views, `jsonb_populate_record` and PL/pgSQL assignments are visible, so their operands could be tested. Checked by a model that did not write it. The stored forms and the visible conversions have [since been covered](converted-now.md). |
| A password change | It holds for attached shards. On managed shards it is a choice against routers that can be every role, so it is a known issue. |
