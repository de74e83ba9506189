# A unique index over old NULLs counted as the primary key

Found by an independent tester (a model).

**How it showed.** On version 18, a column of a unique index had `NOT NULL ... NOT VALID` and old NULLs. A move duplicated or revived those rows, a rollback lost them, and an abort repeated `23502`.

**Cause.** The choices of the primary key and of the replica identity tested only `attnotnull`, which such a constraint sets too.

**Fix.** Both require a validated constraint, as `is_nullable` already did. The table then moves as one without a primary key, or keeps its real one.

**Cost.** None for other tables. Such a table has the limits of one without a primary key until its constraint is validated.

**Tests:** `not-valid-not-null-key-duplicates-rows`, `not-valid-not-null-key-loses-rows-in-rollback`, `not-valid-not-null-replica-identity-blocks-abort`.
