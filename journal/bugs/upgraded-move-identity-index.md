# The identity index of release 0.1.0 blocked the end of an upgraded move

Found by an independent tester (a model).

**How it showed.** A migration's foreign key was bound to that index, and `abort` repeated `DROP INDEX` with 2BP01.

**Cause.** New moves build no such index, but an upgraded one keeps it.

**Fix.** An index with dependents is renamed to `former_identity_*` and kept.

The index still exists until the end of such a move, so concurrent upserts can fail on it as under 0.1.0.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `upgraded-move-identity-index-blocks-abort`.
