#!/usr/bin/env bash
# Trigger: as in switchback-leaves-gap-in-wal-archive, but the former primary is rebuilt from a base backup before it is promoted again.
# Expected: once the archive works again, the restore returns all 13 rows. Actual: the archive has a permanent gap, and nothing is reported.
IS_REBUILT=1 exec "$(dirname "$0")/switchback-leaves-gap-in-wal-archive.sh"
