# An update of a reference row waited for the inserts of its children

Found by an independent tester (a model): `UPDATE currencies SET rate = 2` waited for an open insert of an invoice, and such pairs deadlocked across shards.

**Cause.** The copies assigned every column. With a `BEFORE` trigger, PostgreSQL chooses the row lock from the assigned columns, so it took `FOR UPDATE`.

**Fix.** A copy omits the unique columns if none of them has changed and none has a trigger for `UPDATE OF`.
The first version compared the rows in `list_reference_statements`. That function has its own `search_path`, on which a domain's check can depend, so its caller compares them.

**Cost.** One more dynamic query for each updated reference row on each copy; not measured.

**Test:** `reference-update-waits-for-child-inserts`.
