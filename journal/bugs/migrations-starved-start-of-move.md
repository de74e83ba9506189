# Frequent migrations starved the start of a move

Found by `TestAudit_KeepsPromisesDuringFaults`, which failed in one of three CI runs.

**How it showed.** `reshard start` failed after 20 s with "a migration ran during the planning". A client ran a migration of 2 s about every 5 s, and each of four attempts to plan overlapped one or a fault.

**Cause.** The planning was optimistic: any migration discarded its result, and nothing made the next attempt more likely to succeed.

**Fix.** `StartMove` takes the lock that each migration takes before it begins, and keeps it until the move is recorded. It waits up to 5 s for a running migration.
It releases the lock while a migration is still in the map, because the resolver ends one only when the lock is free. The earlier check still decides, so a lost lock costs only another attempt.

**Cost.** One connection for each `reshard start`. A migration that begins during a planning of over 10 s fails with `55P03`, where it used to succeed and discard the plan.

**Tests:** `migrations/frequent-migrations-starve-start`, and the audit, unchanged.
