# The text `now` beside an ignored word was each shard's time

**Found by** an independent tester (a model).

**How it showed.** A cast of the text `at now` returned two times in one transaction.

**Cause.** The tests for that text accepted only white space and parentheses, but PostgreSQL also skips most punctuation, `at` and `on`.

**Fix.** The tests of constants, parameters and a statement's casts skip the same. A cast beside a word that can change the value, such as `pm`, is refused.

**Not fixed.** The wrapper of a cast in a function keeps its test, since a change must rewrite every stored wrapper. A stored value is still [caught](../decisions/converted-now.md).

**Cost** (not measured). A parameter of up to 64 bytes is scanned for one letter, and a tested cast runs one `ILIKE`.

**Test:** `now-with-ignored-word-is-time-of-each-shard`.
