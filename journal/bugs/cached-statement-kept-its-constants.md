# A cached statement kept the constants of its first execution

Found by an independent tester (a model).

**How it showed.** `SET used_at = 'now()'` stored the time of the first such statement on its pooled connection, for all later clients.
A point read with a time in `IST` used another session's `timezone_abbreviations`.

**Cause.** PostgreSQL converts a string constant at `Parse`, and the router reuses prepared statements across clients.
It searched the whole text for relative times, and omitted `now(` to skip the function's calls. The cache's key lacked three settings that input functions read.

**Fix.** The lexer now finds the constants, and only those are searched, without an exception. The key also has `timezone_abbreviations`, `xmloption` and `lc_monetary`.

**Cost.** One more pass of the lexer over a statement that has `now`, `day` or `tomorrow`, which replaces two regular expressions. Not measured.

**Tests:** `time/now-with-parentheses-keeps-first-time`, `sessions/point-read-uses-other-sessions-abbreviations`, `TestHasRelativeTimeConstant_ReadsOnlyConstants`.
