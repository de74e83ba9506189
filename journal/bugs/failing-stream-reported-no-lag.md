# A failing stream reported a lag of one second

Found by an independent tester (a model).

A reader that failed on the same change at each restart showed a lag below 1 s, so no alert fired. The agent counted from the last time that a reader had been open.
It now counts from the last reader that delivered more than its predecessor, or everything, and also applies that to a restarted reader.

`retained_wal_bytes` also came from the reader, and was 0 while none ran. The status now reads the slot of such a source, as it did for an absent agent.

**Cost.** One connection to each such source for each status. **Tests.** `failing-stream-reports-lag-of-one-second`, `failing-stream-reports-no-retained-wal`.
