# Sequences of a move that release 0.1.0 had started still jumped

Found by an independent tester (a model).

**How it showed.** After the upgrade and the cutover, the id after 1 was above 10^12.

**Cause.** The upgrade lowered `MINVALUE` and `START` on the unused new shards, but kept their position.

**Fix.** It also restarts them.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `upgraded-move-makes-sequence-jump`.
