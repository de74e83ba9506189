# Commands on a copy of a local cluster reached the original

Found by an independent tester (a model).

**How it showed.** `cluster up` on a `cp -a` copy succeeded while the original ran, and a `DELETE` in the copy deleted the original's rows.

**Cause.** A copy has the same addresses and credentials, and `up` checked only that something answered.

**Fix.** Every command with `--data-dir` fails if the directory has no process, and something listens on a controller's address.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `restored-copy-of-local-cluster-writes-to-original` (passes by the refusal).
