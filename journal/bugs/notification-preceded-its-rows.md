# A notification arrived before its transaction's rows

**Found by** an independent tester (a model).

**How it showed.** A transaction inserted on two shards and then notified. After 56 to 83 of 500 notifications the listener found no row.

**Cause.** PostgreSQL cannot prepare a transaction that has notified, so the notifying shard is the coordinator. It delivers with its own commit, while the other parts are still prepared.
Queued notifications were also sent while a part was unfinished, by the router or by an agent.

**Fix.** Such a part ends with one more notification, which names the prepared parts. A router's feed holds what it receives until the reply to its next query, and so has whole transactions.
It relays them when the named parts have ended. The router omits the announcement from queued notifications if every part has finished.
Above 8 MiB the feed stops holding, and waits for every prepared transaction that includes its shard.

| Option | Verdict |
|---|---|
| Queue every notification of a transaction block | Not built. A transaction on one shard would pay a row for each, and rules and deferred triggers cannot be made to queue. |
| Make the listening session's next statement wait, as [after a lock](../decisions/lock-dependencies.md) | Not built. Most listeners read on another connection. |
| No announcement: check all shards before each relay | Not built. It costs a query on every shard for each notification, and one transaction in doubt would delay all. |

A second tester found two gaps. A `NOTIFY` in the text of an `EXECUTE` was not known to notify, and now counts as one. Code that computes that word, or compiled code, still gets no announcement:
one for all unchecked code would make all those commits take PostgreSQL's global lock of notifications. And a router that had missed a cut skipped the shards without a range in its map. It now skips only those that do not answer.

**Cost** (not measured). Each burst of notifications takes one more round trip between the router and its shard, and that of a commit on several shards one more to each other participant.
Senders on one shard pay nothing. A part that stays prepared for 10 s ends the listening sessions with `57P01`.

**Test.** `notification-precedes-its-rows`, `dynamic-notify-precedes-its-rows`, `stale-router-relays-notification-before-its-rows` and `TestRun_NotificationFollowsEveryPartOfItsTransaction`.
