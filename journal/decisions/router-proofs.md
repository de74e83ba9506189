# Router proofs, logins to managed shards, and owners' code

## Problem

- A shard stored the routers' secret in a table, which a backup role with `pg_read_all_data` and `BYPASSRLS` could read and use for a row move.
- Any role that logged in to a shard could read and extend a lookup index.
- Managed shards had `hostssl all all all`, so a move copied the application's logins without the old `pg_hba.conf`.
- A move runs checks with every owner's rights. The lexical analysis missed dynamic SQL, writes that fire triggers, `pg_stats`, operators, casts, partition keys and statistics objects.

## Proofs

The secret is derived from the cluster's key, and a shard stores only hashes, as SCRAM does. The router's request for the secret stores them, so no installation, upgrade or restore needs a step:
after a refused proof, the router asks again. A verifier and a proof together reveal their key, and the application can see the proofs of commits and receipts. So each purpose has its own key.

One call of `find_lookup_ranges` on PostgreSQL 18, as the minimum of 200 interleaved rounds of 100 calls, on a shared machine with a load average near 90 on 32 cores:

| Check | Time |
|---|---|
| None | 16.5 µs |
| **A function that checks a proof bound to the backend** | 22.6 µs |
| The same check inline | 23.6 µs |
| One hash of the unbound key, inline | 22.2 µs |

The guess that the nested call or the second hash dominates was wrong: the cost is the table scan. An earlier run with rounds of 1,000 calls gave 24 and 41 µs.
So a lookup, and a write that stores a new lookup entry, pay about 6 µs for each call, and no further round trip. Reads and writes by the shard key that need no new entry check no proof.

## Logins

Reading the old rules needs a superuser, and their addresses and methods rarely fit new machines. So managed shards require a certificate, which routers already present, of all roles but the administrator and monitoring.
Requiring it of the administrator too would break the DSNs in `cluster status`. The configuration takes roles and networks, not lines of `pg_hba.conf`, because one invalid line keeps PostgreSQL from starting.

## Owners' code

Requiring `SECURITY DEFINER` of every function would refuse an ordinary `is_valid_email` as soon as a second role owns a table. So code is also accepted if PostgreSQL's parsers describe it completely,
it writes nothing, it uses only built-in functions that ignore the caller's rights, and its owner may read what it names.

## What no software can fix

| Case | Proof | Safest behavior |
|---|---|---|
| Advisory locks and `pg_trigger_depth()` | Routers use the application's roles and need the lock functions, so revoking them from those roles stops routed writes. A role can nest its own triggers on a temporary table | Deny the login |
| `pg_write_all_data` and sequences | It has `UPDATE` on every sequence without a grant, and sequences have no triggers or policies. pgrekey needs them as its only state that is not transactional | Managed shards deny the login, and routers refuse the call |
| Logins to attached shards that serve | Only their operator can change `pg_hba.conf`. A router presents the role's password and startup parameters, which the role's holder can present too | Deny mistakes from the first cut on |
| The secret of the WAL markers | The shard computes each marker, so it must store that secret, and `pg_read_all_data` with `BYPASSRLS` reads every table and function body. A secret that routers supply would work only where a router sent the write | That secret authorizes nothing else. A forged marker hides only its own transaction's writes, which a verification reports |
| A function that its owner replaces on a shard during a move | An owner may always replace its function, and only a superuser's event trigger could prevent that. Running each table's rows as its owner would need one session for each owner, and so split the applied transactions | Managed shards deny the login by default, and the next cut reports the DDL |

These proofs were checked, by reading only, by a model that did not write them. The first and the third hold. The second holds while pgrekey keeps that state in sequences.
The last two hold only for attached shards, where pgrekey has no superuser. On a managed shard, a `SECURITY DEFINER` function could read the secret from a file for each marker,
and an event trigger could refuse the replacement of a function. The [event trigger](object-digests.md) now exists. The file does not, because an upgrade during a move would have markers under both secrets in its WAL.
Instead, `plan` and each cut refuse a login that can both read the secret and write a table, on both kinds of shards (`data-reader-hides-own-writes-from-stream`). A backup role cannot write, and is accepted.
Administrators are exempt, since the login that a hosting service gives its customer can have all these rights. The check is one catalog query on each owner before a cut, outside its write pause.

That routers refuse every change of pgrekey's sequences was wrong: they refuse `setval`, but `nextval` can have a computed name. The two sequences whose values decide a result now have an increment above their maximum, so `nextval` fails
(`data-writer-changes-own-sequences`). A call on `has_row_returns` only enables a slower check, and one on `script_run` can fail a running migration.
