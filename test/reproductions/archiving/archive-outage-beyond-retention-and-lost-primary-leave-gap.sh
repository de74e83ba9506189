#!/usr/bin/env bash
# Trigger: as in archive-outage-beyond-retention-leaves-gap, but the primary's host fails for good.
# Expected: the documented restore returns all 13 rows. Actual: only that host had the unarchived segments, so the archive has a gap.
IS_PRIMARY_LOST=1 exec "$(dirname "$0")/archive-outage-beyond-retention-leaves-gap.sh"
