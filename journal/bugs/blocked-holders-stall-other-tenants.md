# A blocked tenant whose sessions had advisory locks stopped other tenants' writes

Found by an independent tester (a model). It was a regression of [the rule for holders](../decisions/connection-holders.md), and was not released.

**How it showed.** 44 workers of one customer had an advisory lock each, and waited for that customer's row lock. An update of another customer got `53300` after 10 s.

**Cause.** A holder's slot counted for no tenant. So the holders of one tenant filled the pool, and no other request is admitted above its limit.

**Fix.** The admission counts the holders' slots by tenant. While a tenant has more than two, other requests are admitted until the slots outside the heavy tenants reach twice the reserve.

Applying the tenant's share to holders was rejected without a trial: the tenant's transactions can be waiting for a holder's advisory lock, which is the cycle that the rule removed.

**Cost.** One more map update for each slot of a holder, and one comparison for a request that finds the pool full. Not measured. The pool can exceed its limit by a further quarter. The holders can still use up the primary's budget.

**Tests:** `blocked-tenant-with-advisory-locks-stalls-others`, `TestAdmission_HoldersOfOneTenantLeaveSlotsForOtherTenants` and `TestAdmission_HolderThatMakesItsTenantHeavyAdmitsQueuedRequest`.
