# A deadlock lasts 10 s if its victim holds only an advisory lock

Found by an independent tester (a model).

**Cause, by reading.** A transaction without a pinned shard is assumed to hold no lock, so its cancelled statement is repeated. The advisory lock stays, and the same cycle forms again until the request's deadline.

**Open.** Counting that lock like a pinned shard is not enough: `repeatUnlessBlocking` asks only pinned connections whether they block anyone, so it would still repeat the statement. It must also ask the lock's connection. That was not built.

**Expected failure:** `deadlock-victim-with-advisory-lock-is-repeated`.
