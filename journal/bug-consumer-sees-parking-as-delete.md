# A downstream consumer sees the parking of a follower row as a delete (open)

Found by an independent tester (a model).

**How it shows.** Between cuts, an update changes the new key of a row whose primary key lacks it. A consumer that skips changes with an origin gets one more `DELETE` than `INSERT`, and can delete the live row.

**Cause.** `pgrekey.park_follower_rows` deletes the follower row in the application's transaction, which has no replication origin. The markers around the delete hide it only from the move's own reader.

**Failed attempt.** A prototype in PL/pgSQL on PostgreSQL 18 set up an origin, deleted, and reset the origin, also in a handler for `OTHERS` and `query_canceled`.

- It hides exactly the delete: `test_decoding` with `only-local` showed the transaction's other changes.
- An origin is not transactional, and a cancel can interrupt the handler. With single cancels, none of 3,943 statements leaked it. With pairs of cancels microseconds apart, the 2,868th did.
  The session's next `INSERT` committed, and the slot did not show it. The reader of a managed shard uses `origin 'none'`, so the move would lose that write.

The code was therefore left out.

**Not tried.** A leak would be harmless if no reader used `origin 'none'`, at the cost of decoding every copied row. Alternatively, a router could set and reset the origin, and close the connection on any doubt.
Both need a grant of `pg_replication_origin_session_reset` on attached shards, and a lock, because an origin admits one session at a time.

**Tests:** `consumer-sees-delete-twice`, which fails.
