# A cut holds its ranges while the controllers have no majority

**Found** by reading the protocol; `cuts/cut-holds-reads-without-controller-majority.sh` shows it and is an expected failure.

**Symptom.** Two of three controllers stop while a cut is pending. Reads and writes of its ranges wait until one is back. No row is lost.

**Cause.** The leader closes the ranges on their owners, and then cannot record the decision.

**Not fixed.** An owner cannot tell a stopped majority from one that it cannot reach, and that one may have committed the cut and opened the followers.
Reopening would then give the range two owners. Confirming the majority before the close would only shorten the interval.
The same holds for a committed cut whose new owner is failing over: its ranges wait for that election.
