# Two clusters moved databases of one server

Found by an independent tester (a model).

**How it showed.** Each dropped the other's slots, both copied again and again, and `abort` did not finish.

**Cause.** Slots and replication origins belong to a server, and their names have no cluster.

**Fix.** `plan` and `start` refuse a source or target whose server has a move's slot in another database. Two moves that start before either has created its slots are not detected.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `two-clusters-on-shared-servers-block-abort` (passes by the refusal).
