# A restored map of an earlier release was not upgraded

Found by an independent tester (a model).

**How it showed.** `cluster restore` of a cluster of the previous release succeeded, and every login then hung until the controllers restarted.

**Cause.** The leader checked the map's format once, at its election, when there was no map yet. Routers wait for the upgrade.

**Fix.** The leader waits for a map before that check. It has no cost.

**Test:** `restored-map-of-earlier-release-is-not-upgraded`. It lowers the version in the shard's copy, because CI's earlier release, 0.1.0, stores none. The case with release 0.3.0 itself passed by hand.
