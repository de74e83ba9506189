# Every migration locked the tables with a wrapped default

Found by an independent tester (a model). An open migration of another table blocked all writes of a table with the default `txid_current()`.

**Cause.** A migration installs the wrappers whose generated text differs from the stored definition. PostgreSQL deparses a default, with other casts and parentheses, so the two always differed.

**Fix.** The comparison normalizes the wrappers that PostgreSQL deparses. A wrapper in a function's body is still compared exactly, so an upgrade replaces its earlier forms.

**Cost.** None for a statement.

**Test:** `every-migration-locks-table-with-transaction-id`.
