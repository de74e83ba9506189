# A repeated `cluster attach` erased the record of a drill

Found by an independent tester (a model). 0.3.0 has it.

**How it showed.** `cluster attach` was repeated while a drill's server was stopped, and the controllers restarted. When that server later ran without the primary, the routers followed it and lost every row since the drill.

**Cause.** `updateShards` stored the new attachment without `ForkedTimelines`.

**Fix.** It keeps the entry of each listed server except the chosen primary.

**Cost.** None.

**Tests:** `repeated-attach-forgets-stopped-drill-server`, `repeated-attach-forgets-stopped-drill-site`.
