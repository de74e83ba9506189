# Revoked privileges blocked a copy or an abort

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| After `REVOKE SELECT ON pg_stat_activity FROM PUBLIC`, a move stayed in `copying` | The restricted role read catalogs only as a member of `PUBLIC` | It is granted each catalog that `initdb` gives to `PUBLIC`, if it lacks it |
| After a lost slot, `abort` waited forever for a table whose owner had revoked its own `UPDATE` and `DELETE` | The check of an attached shard's login tested only its membership in the owner | `attach` and the plan test the four table privileges, and name the `GRANT` |

**Cost.** One more catalog query for each connection of the restricted role; not measured.

**Tests.** `revoked-catalog-view-blocks-move` and `append-only-table-blocks-abort`, which ends with that refusal.
