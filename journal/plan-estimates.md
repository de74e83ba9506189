# The plan's estimates of disk and duration

**Disk.** The copy's bytes say little about the disk: they omit indexes and compression. The plan divides the sources' size on disk by each target's share instead,
which overstates a bloated source. The inbox is bounded by the WAL that the sources write during the copy, at the rate measured while planning.

**Duration.** A trial load would change the cluster, which `plan` must not do, so the rates are constants. One backend copied out 120 to 450 MB/s and loaded 73 to 210 MB/s,
depending on the rows; the plan assumes 100 MB/s for a source and 50 MB/s for a target, and that copying is half of the move.
The 2 MB/s for each core and the fixed 15 s are assumptions. The model has not been checked against a large move.
