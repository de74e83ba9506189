# A cached statement kept the constants of its first execution

Found by an independent tester (a model).

**How it showed.** `SET used_at = 'now()'` stored the time of the first such statement on its pooled connection, for all later clients.
A point read with a time in `IST` used another session's `timezone_abbreviations`.

**Cause.** PostgreSQL converts a string constant at `Parse`, and the router reuses prepared statements across clients.
It searched the whole text for relative times, and omitted `now(` to skip the function's calls. The cache's key lacked three settings that input functions read.

**Fix.** The lexer now finds the constants, and only those are searched, without an exception. The key also has `timezone_abbreviations`, `xmloption` and `lc_monetary`.

A second tester found the same with escapes such as `E'\x6eow'`, and with `bytea_output` and `extra_float_digits`, whose output functions the planner folds.
A statement is now cached only if the text of each constant is its value, and the key has those two settings.

**Cost.** One more pass of the lexer for each `Parse`, which replaces a lower-case copy and two regular expressions. Not measured. A statement with a backslash in an `E''` constant is planned at each execution.

**Tests:** `time/now-with-parentheses-keeps-first-time`, `sessions/point-read-uses-other-sessions-abbreviations`, `time/escaped-now-keeps-first-time`, `sessions/cached-statement-keeps-other-sessions-output-format`, `TestHasRelativeTimeConstant_ReadsOnlyConstants`.
