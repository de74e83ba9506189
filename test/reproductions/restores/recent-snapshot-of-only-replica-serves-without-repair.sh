#!/usr/bin/env bash
# Trigger: a managed shard with --replicas 1 is restored from snapshots that are newer than the leader's last probe, and lack a reference write.
# Expected: it serves only with the other shard's reference rows, and the status lists the partial transaction. Actual: it serves its outdated ones.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/filecopies.bash"
. "$(dirname "$0")/../support/snapshots.bash"
test_recent_snapshots 1
