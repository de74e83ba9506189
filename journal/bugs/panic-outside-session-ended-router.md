# A panic outside a session's goroutine ended the router

**Found by** a model, from the code. No statement is known to trigger it.

**Cause.** Only the session's goroutine and the `COPY` reader recovered. Read batches, the warm-up, the shadow report and others process the clients' statements on goroutines of their own.

**Fix.** Package `recovery` is the one mechanism. The members of a batch that panics run alone, so only the responsible session ends. The warm-up skips the sample, and the report or the dial fails.

**Not covered.** A fault in the parser's C code, and the loops that handle no client's data, such as heartbeats. Those could continue with a locked mutex, which is worse than a restart.

**Cost.** One deferred call for each task. Not measured.

**Tests.** `TestReadBatch_ReleasesItsMembersAfterPanic`, `TestWarmUp_SurvivesPanic` and `TestRecorder_AssessReportsPanic`.
