# A failing stream reported a lag of one second

Found by an independent tester (a model).

A reader that failed on the same change at each restart showed a lag below 1 s, so no alert fired. The agent counted from the last time that a reader had been open.
It now counts from the last reader that delivered more than its predecessor, or everything, and also applies that to a restarted reader.

**Not fixed.** `retained_wal_bytes` is 0 while no reader runs. The retention warning does not depend on it.

**Cost.** None. **Test.** `failing-stream-reports-lag-of-one-second`.
