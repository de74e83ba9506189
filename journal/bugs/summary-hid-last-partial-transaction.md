# One repair in 16 did not name the last partial transaction

Found by CI: `unrecovered-backup-of-only-replica-is-not-repaired` got a status without the transaction's `xmin`.

**Cause.** `record_commit` inserted its tags, and then summarized all visible ones with a probability of 1/16, its own too. The repair names only transactions whose tags are not summarized.
The script's comment said that a commit never summarizes its own tag, which nobody had checked. So this script and the one that it calls each failed in one run of 16.

**Fix.** The summary precedes the insertion. A snapshot does not list its own transaction, so the summary adds that ID to `open_ids` if it is below the bound. Without that, no report would include the tag.

**Cost.** None: the same statements run in another order.

**Test:** `TestSchemaSQL_KeepsTheTagOfTheSummarizingTransaction`.
