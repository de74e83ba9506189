#!/usr/bin/env bash
# Trigger: the primary's host cannot reach the WAL archive until its backlog exceeds max_slot_wal_keep_size, so the operator moves the
# primary away with `switchover --host`. No disk is lost until the restore.
# Expected: `restore-point` waits for the segments that only the former primary has. Actual: it checks only the point's own segment, and
# prints a point that cannot be restored. The status reports no gap.
IS_SWITCHOVER=1 exec "$(dirname "$0")/restore-point-spans-archive-gap.sh"
