#!/usr/bin/env bash
# Trigger: the only replica of a managed shard crashes, and is later replaced by an earlier file copy.
# Expected: the crash causes no repair. The copy serves with the other shard's reference rows.
# Actual: it serves its outdated ones.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/filecopies.bash"
test_file_copies 1
