# A downstream consumer sees the parking of a follower row as a delete

Found by an independent tester (a model).

**How it shows.** Between cuts, an update changes the new key of a row whose primary key lacks it. A consumer that skips changes with an origin gets one more `DELETE` than `INSERT`, and can delete the live row.

**Cause.** `pgrekey.park_follower_rows` deletes the follower row in the application's transaction, which has no replication origin. The markers around the delete hide it only from the move's own reader.

**Failed attempt.** A prototype in PL/pgSQL on PostgreSQL 18 set up an origin, deleted, and reset the origin, also in a handler for `OTHERS` and `query_canceled`.

- It hides exactly the delete: `test_decoding` with `only-local` showed the transaction's other changes.
- An origin is not transactional, and a cancel can interrupt the handler. With single cancels, none of 3,943 statements leaked it. With pairs of cancels microseconds apart, the 2,868th did.
  The session's next `INSERT` committed, and the slot did not show it. The reader of a managed shard uses `origin 'none'`, so the move would lose that write.

**Fix.** The delete has the origin `pgrekey_parking`, without any handler. One `INFO` message precedes the setup and another follows the reset, and the router closes a connection whose batch ends between them.
Only a statement whose commit the router postpones can park a row, so no write commits with the origin. An origin admits one session, so writers poll for it, and hold it only during the delete.
The applier reserves the origin's state before its workers can use up the server's limit.

An attached shard needs `EXECUTE` on `pg_replication_origin_session_reset`, which earlier releases did not ask for. Without it, nothing changes unless both the follower and the owner have another program's logical slot.
Then the router repeats the write for 1 s, in which the stream normally removes the row, and otherwise refuses it with the name of the grant.

| Rejected | Why |
|---|---|
| Only the setup, which every attached shard has granted | Nothing else ends an origin, so the application's own changes and its commit would have it |
| The applier's session parks the row | It must commit before the writer continues. Other writers would then miss the conflict with a row that its owner still has |
| No reader uses `origin 'none'` | The move would survive a leaked origin, but consumers would lose writes |

**Cost.** The deletes of parked rows run one at a time on each shard. An attached shard with the grant has 7 workers instead of 8. A cancellation during the delete ends the whole transaction. Not measured.

**Tests:** `consumer-sees-delete-despite-grant`, `consumer-sees-delete-twice` (by the refusal), `TestRun_ConsumerSeesNoDeleteOfParkedRow`.
