# A column called "order" stalls writes between cuts

Found by an independent tester (a model). No release had it.

**How it showed.** A trigger compared both shard keys with `NEW`, after the column `"order"`. A one-row insert parked the follower rows of all tenants, and took over 10 s.

**Cause.** The search for the end of a condition took the quoted name for `ORDER BY`, and so missed the keys.

**Fix.** It skips strings, quoted names and names after a dot. There is no cost.

**Tests:** `trigger-with-order-column-stalls-inserts`, `TestListTriggerQueries`.
