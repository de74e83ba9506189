# Another tool's sequence blocked the upgrade for good

Found by an independent tester (a model).

**How it showed.** The leader repeated "permission denied for schema dba", no router accepted a client, and 0.1.0 refused the cluster.

**Cause.** The upgrade read every sequence of the database.

**Fix.** It skips those that the administrator cannot read. The next plan reports them, as before.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `foreign-sequence-blocks-upgrade`.
