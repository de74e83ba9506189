#!/usr/bin/env bash
# Trigger: every replica of a managed shard crashes, and is later replaced by an earlier file copy.
# Expected: the crash causes no repair. After `cluster acknowledge --old-disks`, the copies serve with the other shard's reference rows.
# Actual: the replicas never elect a primary.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/filecopies.bash"
test_file_copies 3
