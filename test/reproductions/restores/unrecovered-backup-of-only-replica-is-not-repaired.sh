#!/usr/bin/env bash
# Trigger: as in partial-transaction-is-listed-until-acknowledged, but the base backup starts without a recovery from the archive.
# Expected: the same repair. Actual: the shard serves at once, and the status is healthy.
SKIPS_RECOVERY=1 exec "$(dirname "$0")/partial-transaction-is-listed-until-acknowledged.sh"
