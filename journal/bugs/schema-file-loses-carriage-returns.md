# Loading a dump removed carriage returns from values

Found by an independent tester (a model).

**How it showed.** `E'1 Main St\r\nSpringfield'` in a `pg_dump --inserts` was stored without its CR, as were defaults.

**Cause.** Every CR LF was taken for a line end.

**Fix.** Line ends are converted only if every LF of the file follows a CR. In such a file a value's own CR LF cannot be told from a converted LF, and becomes LF.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `dump-load-removes-carriage-returns`, `TestParseScript`.
