# A large `COPY` fired a trigger that queried its table's name between batches

Found by a review of the check for dynamic SQL. In a `COPY` of over a million values, such a trigger stored partial sums, also in 0.3.0.

**Cause.** The check knew only constants, arguments and `TG_TABLE_NAME`. It also did not read a statement that was assigned to a variable before `EXECUTE`.

**Fix.** It reads those statements. A name or a whole statement from a query, a function of the application or a setting counts as a read of the table, so the `COPY` is refused. The check remains lexical.

**Cost.** Such a `COPY` is also refused if the queried name is that of another table. A dynamic `INSERT` is not affected.

**Tests:** `large-copy-fires-trigger-that-queries-table-name` and `TestCopy_CheckBatchesFindsReadsOfTheTable`.
