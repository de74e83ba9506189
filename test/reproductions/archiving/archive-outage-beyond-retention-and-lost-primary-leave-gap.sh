#!/usr/bin/env bash
# Trigger: as in archive-outage-beyond-retention-leaves-gap, but the primary's host fails for good.
# Only that host had the unarchived segments. Expected: the status reports the gap until a base backup, and the manual's check of the restore fails.
# Actual: nothing reports the gap.
IS_PRIMARY_LOST=1 exec "$(dirname "$0")/archive-outage-beyond-retention-leaves-gap.sh"
