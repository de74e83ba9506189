# An update without the row trigger stored a time that stops the stream

Found by an independent tester (a model).

**How it showed.** An autocommit `UPDATE` stored a `timestamp(0)` that was rounded past the last year. The stream stopped with `22008`, and the cutover never ended.

**Cause.** The router skips the row trigger for an update that changes no key, since that would only repeat its lock. During a move the trigger also refuses such values.

**Fix.** An update that assigns a column with such a check keeps the trigger. The installer and the planner share the definition of those columns.

**Cost.** Updates of a `timetz`, or of a timestamp with a precision or a domain, run the row trigger, as they did before it could be skipped.

**Test:** `column-values/update-stores-invalid-time-during-move`.
