# A role's first login needed a controller

Found by an independent tester (a model). With router credentials and no controller, the login failed after 10 s.

**Cause.** The router read a verifier only at a login.

**Fix.** Such a router reads the verifiers of up to 4,096 roles every 10 s, and uses them only while no controller answers. It could already read each of them by name.

**Cost.** One connection to one shard every 10 s for each such router.

**Test:** `failover/first-login-needs-controllers`.
