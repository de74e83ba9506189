# An unused branch of a trigger stalls or fails writes between cuts

Found by an independent tester (a model). No release had it.

**How it showed.** A trigger with a polymorphic reference has a branch whose query matches live follower rows of another tenant. Beside 20,000 such rows, a one-row insert took over 15 s. A deferred trigger's write always got `40001`.

**Cause.** The enclosing triggers ran every query in the trigger's text, and ignored `IF` and `WHEN`. They parked all matches, and then compared each with the list of all confirmed rows. During a commit, the router cannot ask the owner.

**Fix.** The owner confirms the values that the query tests, so one hash exempts all such rows. In `READ COMMITTED`, the first attempt parks at most 1,024 rows.
The first enclosing trigger copies `WHEN`, unless that is volatile or follows another `BEFORE` trigger. During a commit, only queries that certainly run and have no omitted term are checked.

**Failed attempt.** With the limit in `REPEATABLE READ`, the remaining rows caused `40001`.

**Cost.** That insert takes 30 ms beside 20,000 rows and a concurrent writer (2 to 3 ms in 0.3.0). A conditional query in a trigger that a deferred trigger fires can read an outdated follower row, as in 0.3.0.
A query that does match a live row of another shard, against `--assume-colocated`, can also read outdated rows with the same values.

**Tests:** `unused-trigger-branch-stalls-insert`, `unused-trigger-branch-fails-deferred-write`, `trigger-reads-outdated-beside-live-follower-rows`.

**A comment hid the commit.** A second tester put a comment or a space before `SET CONSTRAINTS`, and got `40001` again. `isCommitting` now skips both: `commented-set-constraints-fails-deferred-write`.
