# A redirected upsert ran its trigger on another shard

Found by an independent tester (a model).

**How it showed.** An upsert on a generated key conflicted with another customer's row. Its `BEFORE INSERT` trigger found no discount of the proposed customer, and the wrong price was stored.

**Cause.** The router sends such a row to the shard of the conflicting row, where the rows of its own key are absent.

**Fix.** It refuses the redirect if a `BEFORE INSERT` trigger uses sharded rows or has code that cannot be checked. For `DO NOTHING`, a trigger that only reads is accepted.
The trigger needs one shard and the action another, and SQL cannot run them separately.

**Cost.** None for other upserts.

**Test:** `redirected-upsert-runs-trigger-on-other-shard`.
