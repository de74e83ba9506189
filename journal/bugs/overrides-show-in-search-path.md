# The overrides showed in `search_path`, and its readers were refused

Found by an independent tester (a model), from reading the code.

**How it showed.** In a statement on several shards that calls `now()` in stored code, `pg_settings` had `pgrekey_override` in `search_path`. `current_setting('search_path')` disabled the [overrides](../decisions/function-overrides.md), so the router refused the statement.

**Cause.** The router only knew reads by name, and had no way to serve them beside an override.

**Fix.** `current_setting` and `pg_settings` have overrides too, which return the client's value. Unqualified reads in a statement or in code that resolves its names late use them, as do calls of `current_schema()` in such code.
A qualified read of `pg_settings` in stored code now disables the overrides, unless it selects another setting by name.

**Still refused** beside such a `now()`: qualified reads, `SHOW` in stored code, the keyword `current_schema`, and reads in views, defaults and policies.

**Cost.** An inlined `CASE` for each `current_setting` under the overrides. Not measured.

**Tests:** `TestRun_TransactionHasOneTime`.
