# The application's own now() was replaced

**Found by** an independent tester (a model), before the release.

**How it showed.** With a function `now()` in a schema before `pg_catalog`, a statement on several shards stored the router's time.

**Cause.** The rewrite of statements, the overrides and the wrappers all took an unqualified `now()` for the built-in one.

**Fix.** A statement's call is resolved by `search_path`. The schema of the overrides directly precedes `pg_catalog`. A function's unqualified call gets no wrapper if it can be the application's.

**Cost.** If the application has such a function, a call in stored code that no override reaches is refused on several shards, even if it is the built-in one.
`TestRun_ApplicationDefinesNow` covers stored code.

**Test.** `test/reproductions/time/user-defined-now-is-replaced.sh`.
