#!/usr/bin/env bash
# Trigger: a rebuilt standby wins a failover with only the first unarchived segment, which the archive then refuses.
# Expected: the other standby archives the later segments, which only it has.
# Actual: it starts up to 7 s after the primary has archived the first. A restore meanwhile ends at the gap without an error.
IS_FIRST_SEGMENT_REFUSED=1 exec "$(dirname "$0")/failover-to-rebuilt-standby-leaves-archive-gap.sh"
