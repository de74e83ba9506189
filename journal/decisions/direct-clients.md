# Direct clients and logical consumers of old shards

## Problem

After the first cut, only a direct write failed. Scripts showed four silent cases: a direct read returned 10 while the router returned 30; a listener stayed connected and received nothing;
a detached, retired shard acknowledged an insert that no router serves; and `retire`, `cleanup` and `switchover` ended a consumer's feed without a message.
The fix must work on an attached shard without a superuser, on versions 15 to 18, and after the schema `pgrekey` is dropped.

## Denying a login

| Option | Result |
|---|---|
| `pg_hba.conf`, a login event trigger | Need the server's files, or a superuser and version 17 |
| Revoking table privileges, or `CONNECT` from every role | Routers log in as the application's roles |
| Row-level security | Costs every routed read, and does not stop a listener |
| `local_preload_libraries` for the database | Also denies superusers, which only a superuser can exempt |
| **`local_preload_libraries` for each role** | A role may store it for itself, and a startup parameter overrides it. WAL senders ignore it |
| **Revoking `CONNECT` from the other roles** | The database's owner may do it. The changes are recorded for `abort`, and the parity check ignores them |

The cut does not wait for direct sessions: an idle `psql` would block it for good, and the error tells its client what to do.

## Telling a router's session from a direct one

`pg_stat_activity` shows no setting but `application_name`, which belongs to the router's client. The first guess was a session-level advisory lock.
The pool releases all such locks when it resets a session, and a switchover treats their holders as open work. Asking the routers for their backends fails for a router that is cut off.
So each pooled connection stores its process ID in an unlogged table. That is one round trip and one asynchronous commit for each new connection, and nothing for a read or a write.

## Consumers

Creating the missing slots was rejected: a slot that nobody reads retains WAL, and its consumer still would not know the new address. So each command compares the slots before it changes anything.
The first design paired slots by name only. Each subscription needs its own name, so it would have refused the documented set-up; the remaining slots are paired by count.
A switchover cannot wait until a copy equals a slot that keeps advancing, so it waits for the position at its start.
