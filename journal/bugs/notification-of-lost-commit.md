# A listener got the notification of a lost commit

Found by an independent tester (a model).

**How it showed.** The WAL senders stalled, an administrator terminated a notifying commit that waited for them, and the primary failed. The listener had `paid`, and the payment did not exist.

**Cause.** PostgreSQL sends the notifications of such a commit. The router relayed them at once, without the proof that each read has.

**Fix.** The router relays what it has received only after a later heartbeat has committed through the standbys. If that fails, the listeners end with `57P01`.
The check of the log's size would usually save that commit. It was not chosen: it needs a query, which is impossible while a large transaction's notifications still arrive, and it has the log's assumptions.

**Cost.** One heartbeat for each group of notifications that arrive together, which a router's listeners share. That adds one commit's time to their latency. Reads and writes are unaffected.

**Test:** `notification-of-lost-commit`.
