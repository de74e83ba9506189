# Shards chose different tied reference rows under privileges

**Found by** a model, from the code, and reproduced by updating one copy of a row directly, which changes its physical order.

**How it showed.** `SELECT (SELECT name FROM plans ORDER BY price LIMIT 1) FROM items` returned two names.

**Cause.** The router adds sort keys to such a subquery. It added none if any role lacked a column of the table, because a key could need a privilege that the client lacks.

**Fix.** It sorts by the primary key if every role may read that. Otherwise it sorts by the columns that every role may read and those in the subquery's select list. Rows that are equal in those give the same result.

**Views.** The keys cannot be added inside a view that grants access or reads a table with row-level security, because its query would then run with the client's privileges
(`granting-view-chooses-tied-reference-row-on-each-shard`). A refusal was rejected: most such views, as for the latest exchange rate, have no ties and work.
If such a view has a `LIMIT` and no sharded table, each shard now reports a digest of the columns that the statement reads from it, in the statement's snapshot.
The router refuses the statement only if the digests differ.

**Not fixed.** The client's role cannot read the choice of a subquery or a nested view by itself (`granting-sharded-view-chooses-tied-reference-rows`). `DISTINCT ON` and aggregates are not compared, because
that would compute the whole view, and refuse ties in rows that the statement does not use. A restricted column that only a nested subquery reads is no sort key either.

**Cost.** The sort has more keys, and a fan-out computes such a view twice. Not measured.

**Test.** `TestRun_TiedReferenceRowsWithColumnPrivileges` and `TestRun_TiedReferenceRowsInGrantingView`.
