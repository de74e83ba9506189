# An update of two independent reference trees is refused

**Found by** an independent tester (a model). Release 0.3.0 accepts it.

**Symptom.** A trigger writes sharded rows and then child reference rows. An update of several parents gets `0A000`, although the firings write different rows.

**Cause.** [The check of pending firings](reference-copies-reorder-pending-firings.md) proves that only for `column = NEW.field` in a plain `UPDATE` or `DELETE`: not for `IN`, `SET (a, b)`, `UPDATE ... FROM` or an upsert.

**Fix.** None was tried; the bug is open. Update one parent in each statement, or select by one equality.

**Test:** `update-of-two-reference-trees-is-refused`, an expected failure.
