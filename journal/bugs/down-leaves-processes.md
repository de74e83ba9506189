# `cluster down` left the processes running after a typo in the configuration

Found by an independent tester (a model).

**How it showed.** It exited with 0, and the router kept taking writes.

**Cause.** The processes were listed from the configuration, whose error was ignored.

**Fix.** They are found by the path of the configuration in their command lines, which also covers a node that was deleted from the file.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `down-leaves-cluster-running-after-configuration-typo`.
