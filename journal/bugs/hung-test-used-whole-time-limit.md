# A hung test used the whole time limit, and left no stacks

Found by a CI run that was stopped after 90 minutes.

**Cause.** Each stage had a timeout of an hour. `go test` attributes the goroutines of a timeout to a test that gets no `fail` event, and `test/summary` printed only tests with one, at the end of the run.

**Fix.** `test/watchdog` runs each stage. After 5 minutes in which no test starts or ends, it sends SIGQUIT to all of the stage's processes, and then kills them. The stage's summary, which now has the unfinished tests, is printed at once, and no further stage starts.

**Rejected.** A timer in each fixture. Tests wait in their fixtures for a free cluster slot, and parents for their parallel subtests, so it would need an exception for each.

**Limit.** The processes of a local cluster have no parent in the test, so those outside a sandbox survive a hang.

**Test:** `TestRunCommand_PrintsTheGoroutinesOfAHungTest`.
