# The applier kept a prepared statement for each row

Found by an independent tester (a model).

An update omits its unchanged out-of-line values, and in a wide table each row can have another subset of them. The applier prepared one statement for each subset, so the destination's backends grew by 400 MB for 20,000 rows.
A session now prepares at most 64 updates of a table, and runs the others unprepared. Closing old statements was rejected, because a queued batch can still name them.

**Cost.** Those updates are planned each time; not measured. **Test.** `applier-keeps-a-prepared-statement-for-each-row`.
