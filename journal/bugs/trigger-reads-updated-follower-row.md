# A trigger reads a soft-deleted follower row

Found by an independent tester (a model). Release 0.3.0 has it.

**How it showed.** Between cuts, a transaction set `ended_at` of a subscription and inserted one for another tenant. A trigger that sums the rows with `ended_at IS NULL` stored a doubled total.

**Cause.** The owner answered the query without that term, still had the row, and so exempted its outdated follower row.

**Fix.** The query keeps null tests and boolean columns. The owner's hash includes the columns of every omitted term, so it exempts no row with other values in them.

**Cost.** With an omitted term, the owner hashes each matching row, as before.

**Tests:** `trigger-sums-soft-deleted-follower-row`, `trigger-reads-outdated-beside-live-follower-rows`, `TestListTriggerQueries`.
