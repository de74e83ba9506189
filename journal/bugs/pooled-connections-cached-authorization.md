# Pooled connections cached authorization

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `SET ROLE` succeeded after `REVOKE` | A connection that had the role skipped the statement | The check of a setting always runs it, and its result lasts 1 s |
| A login succeeded after `REVOKE CONNECT` | Only a pooled connection's own login checked it | The check of a login's settings reads the privilege |
| New sessions lacked a new default, and a role got the connections of a renamed one | A server reads both only at a login | After a client's login each pool reads its role's OID and defaults, and replaces its connections if they changed. An open session applies its own values of the settings that the router depends on |
| A cancellation was lost for a login with a default role | That role may not signal the login's backends | `SET ROLE NONE` precedes the signal. If no connection can be opened for it, the statement's is closed |
| A locked-out role stalled the others for 10 s | Heartbeats logged in only as the last role | After a failure they try another |
| A move to managed shards restored the passwords that a second `cluster attach` had replaced or removed | The new shards got them only when they were created | That command sets them there too. It refuses a change of the roles until the move is copying |
| Open sessions failed after a change of the password | The router has only the keys of the last login | Partly: requests wait for the connections in use. Without any, the session ends, so that its pool logs in again |

The administrator's query for the verifier was not extended, because it does not run for attached shards.

**Not fixed:** the router cannot open a connection with a password that no client has given it. That needs a credential for every role, which routers deliberately lack.
**Failed attempt:** each login opened a connection to every shard. `password-change-breaks-open-sessions` then passed, but failed again with `28P01` once those connections were terminated, as by a failover. It also makes each login wait for every shard, so it was not kept.

**Cost:** while clients log in, one catalog query each second for each role and shard. A connection that changes its settings applies 13 more. Not measured.

**Tests:** `set-role-succeeds-after-revoke`, `login-succeeds-after-revoke-connect`, `role-default-is-ignored-by-new-sessions`, `renamed-role-passes-its-privileges-to-successor`,
`repeated-attach-is-undone-by-move`, `cancel-is-lost-for-login-with-default-role`, `locked-out-role-stalls-other-roles` and `router/clientsession_test.go`.
