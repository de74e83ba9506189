# Any role on a shard could store commit tags and lookup receipts

Found by an independent tester (a model).

**How it showed.** A role without privileges logged in to a shard and called `pgrekey.record_commit`. Fan-outs compare those tags between shards.
By the same route, `pgrekey.require_lookup_entry` stored a receipt without an entry, after which lookups would miss the later rows with that value.

**Cause.** Routers call these functions as their clients' roles, so every role could execute them.

**Fix.** Both need a hash of the shard's secret and the backend's process ID, as a row move does, each with its own purpose in the hash.
Routers read the secrets in the background, so that a commit does not wait for a controller.

**Rejected.** `pgrekey.is_routed` as the condition: any session can set it. One proof for the whole session: the application's code could read it, and no connection could open without the secret.

**Still open.** Such a role can add lookup entries, which only send statements to more shards, test whether an indexed value exists, and block writers with the fence's advisory locks.
A member of `pg_read_all_data` with `BYPASSRLS` reads the secret. No table or catalog is hidden from it, and the shard needs the secret itself to sign the markers in its WAL.

It could also discard the queued notifications of a transaction that had just committed. Each now records its login, and only that or the administrator can send it (`TestProtection_KeepsNotificationsOfAnotherLogin`).

**Failed attempts,** in SQL on a shard of version 18. Revoking a sequence and its schema does not stop the `setval` of `pg_write_all_data`. A sequence in `pg_toast` does,
but it needs a superuser with `allow_system_table_mods`, an existing one cannot move there, and `pg_dump` omits it. `pg_read_all_data` with `BYPASSRLS` read a secret both from a table in `pg_toast` and from `pg_largeobject`.

**Cost.** A hash and a read of one row for each participant of a commit on several shards, and for each receipt. One administrator's query for each router and shard. Not measured.

**Tests:** `unprivileged-role-records-commit-tag`, `TestProtection_RefusesTagsWithoutProof`, and the direct writes in `workflow/lookup_test.go`. `data-reader-reads-router-secret` still fails.
