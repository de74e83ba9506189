# `conflicts resolve` failed in a trigger on a table with forced row-level security

Found by an independent tester (a model).

**How it showed.** 42501, after pgrekey's sessions had got `row_security = off`.

**Cause.** That setting also applies to the application's definer functions.

**Fix.** The delete turns it on for its transaction.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `forced-row-security-blocks-conflict-resolution`.
