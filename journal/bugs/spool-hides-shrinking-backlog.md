# A backlog that drained from the spool had no predicted end

**How it showed.** `TestWorkflow_PredictsWhenABacklogIsApplied` failed in about one run of three on a busy machine. The status said for 4 s that a stream diverged, while its destination applied 9 of 50 large changes each second.

**Cause.** The backlog was the WAL after the delivered position. The changes of a slow destination go through the spool, which is a table on the source, so each spooled byte added a byte of WAL.
In traces the backlog stayed at 54 MB while 39 of the 50 changes were applied.

**Wrong guesses.** That the test's writes were too slow to leave a backlog. And that the window's first sample preceded the burst: that can happen too, but with only that fix one of three runs still failed.

**Fix.** The backlog is the undecoded WAL plus the queued and spooled changes, and its rate counts from its last peak. In five runs at once, each had a prediction from about 1 s after the first delivery until the end.

**Tests:** that one, unchanged, and `TestMeter_PredictDelivery`.
