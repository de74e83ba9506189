#!/usr/bin/env bash
# Trigger: as in silent-archive-failure-leaves-gap, but ALTER SYSTEM has enabled the archive on every replica.
# Expected: the archive has every segment. Actual: the agents do not know of the archive, so the new primary skips its predecessor's segments.
USES_ALTER_SYSTEM=1 exec "$(dirname "$0")/silent-archive-failure-leaves-gap.sh"
