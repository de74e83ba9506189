# A new role got a renamed role's connections if `pg_roles` was revoked

**Found by** an independent tester, a model.

**Symptom.** A role was renamed, and a new one got its name. The new role read the renamed role's table through a router.

**Cause.** The pool read a role's OID from `pg_roles`. It took the permission error for a definition, which then never changed.

**Fix.** The OID comes from `to_regrole`, which needs no privilege. If the whole definition is unreadable, that OID is the definition.

**Cost.** Only for such a role, one more round trip with each read of the definition, which follows a login at most once a second.

**Test:** `successor-role-reads-as-renamed-role-without-pg-roles`.
