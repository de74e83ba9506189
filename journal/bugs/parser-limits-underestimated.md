# One statement could end the router

Found by an independent tester (a model). A long `UNION` with the column labels `as`, or `case` and `end`, overflowed the stack of the parser's C code.
Under 1 kB of `SELECT *, *` in `WITH` queries, or of nested `SET (a, b) = (...)`, took gigabytes.

**Cause:** the estimate of the depth took labels for keywords, and keywords for labels. `*` was expanded without a limit.
The decoded tree has the source of a multi-column `SET` once for each column, which the memory estimate ignored.

**Fix:** a word is a name only after a dot or the keyword `AS`. A join or set operation always counts, and counts for the enclosing bracket, so no label can divide a chain.
A select list of more than 1,664 columns, which PostgreSQL refuses, is not expanded, and all `*` of one statement share a limit. The memory estimate counts the copies of an assignment's source.

**Cost:** none expected. Not measured.

**Tests:** `alias-named-as-bypasses-nesting-limit`, `label-named-case-bypasses-nesting-limit`, `long-union-crashes-router`, `short-statement-exhausts-router-memory` and `sqlroute/limit_test.go`.
`FuzzSplitStatements_BoundsTheDepth` compares the estimate with the parser's trees; 558,000 inputs showed no further gap.
