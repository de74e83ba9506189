# A jsonpath value stopped a stream

Found by an independent tester (a model).

**How it showed.** `'(exists($.a)).type()'` was accepted during a move. PostgreSQL cannot read its output, so the stream stopped and `abort` did not finish.

**Cause.** `jsonpath` was not among the types whose new values the move's trigger reads back.

**Fix.** It is now. A move that an earlier release has started keeps the columns' former treatment.

**Cost.** During a move, each such value is logged twice and parsed once more. Not measured.

**Tests:** `jsonpath-value-blocks-abort`, which passes by the documented refusal.

**A value from before the move** stopped the copy. No input or receive function accepts it, so no other shard can store it, and only a refusal is possible. The plan now parses the first 1,000 values of each `xml`, `jsonpath` and `timetz` column
(`stored-invalid-value-stops-copy`). Parsing all would take as long as the copy, in `plan` and again in `start`. A later value still stops the copy until the row is corrected (`unsampled-invalid-value-stops-copy`, an expected failure).
