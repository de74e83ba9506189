# Prepared object checks accumulated on backends

**Found by** an independent tester, a model.

**Symptom.** After 3,000 updates with generated aliases, a backend had 3,257 prepared statements, and the next 3,000 took 75 s instead of 24 s.

**Cause.** Each set of names got a prepared check, which nothing deallocated. An alias before a parenthesis counted as a called function.

**Fix.** A backend keeps 256 checks, and replaces the oldest. A name after `AS` is no call.

**Cost.** A replaced check is prepared again at its next use. Above `READ COMMITTED`, a commit with deferred triggers fails with `40001` if its own transaction has replaced the check of their write.

**Tests:** `object-checks-accumulate-on-backends`, `TestFormatObjectAssertion_BoundsPreparedChecks`.
