#!/usr/bin/env bash
# Trigger: as in standby-two-timelines-behind, but the unflushed segment is a recycled file, which has old data instead of zeros.
# Expected: `cluster up` finishes, and the shard returns its rows. Actual: the standby "lacks the WAL", and the election waits for its vote.
IS_RECYCLED=1 exec "$(dirname "$0")/standby-two-timelines-behind.sh"
