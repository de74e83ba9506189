# A session continued as the new role of its name

**Found by** an independent tester (a model).

**How it showed.** A role with an open session was renamed, and a new role got its name. Once that had logged in, the open session read the new role's table.

**Cause.** Connections are pooled by name, and are opened with the keys of the last login. The router could not tell a new role from a new password.

**Fix.** Each change of the keys has a version, and a session remembers its role's OID on the shard that it used last. Before it uses any connection after a change, also in a read batch,
it reads the OID of that name on that shard again. If that differs, the session ends with `28000`.

**The same password.** That left a new role with the former password, as is usual on attached shards. Each new connection now reads the OID, and a changed OID also raises the version.
Before its first connection to an attached shard, the router reads the OID on the shard that it knows. The first attempt ended the new role's own session, whose login had taken a cached OID, so a login with new keys reads it too.

**Not covered.** A login of the new role before every shard has had the rename. A role that cannot read `pg_roles`.
If the session's last shard has been retired, it ends only if the router has seen the OID change on some shard.

**Cost** (not measured). One query for each open session after a change of the password. It waits for that shard. One query for each new connection.

**Tests.** `session-of-renamed-role-continues-as-successor`, `renamed-role-continues-as-successor-on-attached-shards` and `TestRun_SessionKeepsItsRole`.
