# A cut lost rows that a writer had parked

Found by an independent tester (a model). 0.3.0 has it.

**How it showed.** Under `--assume-colocated` with a deferred foreign key, one transaction moved an order to the other layout and back. After `cutover`, 3,976 of its 5,000 items were gone, and `retire` succeeded. `rollback` and `abort` lost them too.

**Cause.** The writer parked the items' follower rows, but their owner never changed them, so only the applier's sweep could find them. An idle applier did not sweep, and a cut waited only for the parked rows that the applier had seen. The verification counted a row that was parked on its owner as present.

**Fix.** After the drain, the cut reads the followers' parked tables itself, and is repeated while they have a row of its ranges. The last cut of an abort keeps its own check, which permits real duplicates. From the first cut on, an idle applier sweeps too. The verification ignores rows that are parked on their owner.

**Rejected.** Reporting all ranges as parked during a sweep, because a cut can precede the sweep's first step.

**Cost.** One query per follower while writes are held, and a connection and a commit if one of its parked tables has a block. An idle applier runs two read-only transactions a second.

**Tests:** `cut-`, `rollback-` and `abort-loses-parked-children-of-returned-row`, `retire-accepts-row-parked-on-owner`.
