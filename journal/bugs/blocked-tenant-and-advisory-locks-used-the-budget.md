# A blocked tenant or idle advisory locks used a primary's whole budget

**Found by** an independent tester, a model.

**Symptom.** While one tenant waited for a row lock through ten routers, or 80 sessions held advisory locks with `max_connections = 100`, other tenants' point reads got `53300` after 10 s.

**Cause.** Slots were granted under the limit from before the burst, and each then opened its connection. The lowered limit was below the slots in use, so it refused every tenant.
The budget did not limit dedicated connections, and each of them counted as its role's first one.

**Fix.** The limits are computed again after each new connection, and a request without a connection loses a slot that they no longer admit.
A tenant with fewer than two slots is admitted without counting the heavy tenants' slots against the budget's limit, and the first such request may use the reserved connections.
Dedicated connections have their own share, two for each that stays free, and no priority. One router alone gets 43 of them instead of 48 with `max_connections = 100`.
A request that finds an idle connection pays two more map reads.

The other tenants' slowest statement took 0.1 to 0.6 s in four runs on four cores or more, and 3.2 to 4.0 s in three runs on a saturated machine or one core.

**Tests:** `blocked-tenant-stalls-other-tenants`, `idle-advisory-locks-use-whole-budget`, `TestAdmission_LoweredBudgetLimitDelaysOnlyHeavyTenants`.
