# A jsonpath value stopped a stream

Found by an independent tester (a model).

**How it showed.** `'(exists($.a)).type()'` was accepted during a move. PostgreSQL cannot read its output, so the stream stopped and `abort` did not finish.

**Cause.** `jsonpath` was not among the types whose new values the move's trigger reads back.

**Fix.** It is now. A move that an earlier release has started keeps the columns' former treatment.

**Cost.** During a move, each such value is logged twice and parsed once more. Not measured.

**Tests:** `jsonpath-value-blocks-abort`, which passes by the documented refusal.
