# Shards chose different tied reference rows under privileges

**Found by** a model, from the code, and reproduced by updating one copy of a row directly, which changes its physical order.

**How it showed.** `SELECT (SELECT name FROM plans ORDER BY price LIMIT 1) FROM items` returned two names.

**Cause.** The router adds sort keys to such a subquery. It added none if any role lacked a column of the table, because a key could need a privilege that the client lacks.

**Fix.** It sorts by the primary key if every role may read that. Otherwise it sorts by the columns that every role may read and those in the subquery's select list. Rows that are equal in those give the same result.

**Not fixed.** The keys cannot be added inside a view that grants access or reads a table with row-level security, because its query would then run with the client's privileges
(`granting-view-chooses-tied-reference-row-on-each-shard`). A refusal was rejected: most such views, as for the latest exchange rate, have no ties and work.
Gathering the view would help only if it has no sharded table. A restricted column that only a nested subquery reads is no sort key either.

**Cost.** The sort has more keys. Not measured.

**Test.** `TestRun_TiedReferenceRowsWithColumnPrivileges`.
