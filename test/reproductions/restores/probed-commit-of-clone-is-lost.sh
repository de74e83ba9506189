#!/usr/bin/env bash
# Trigger: as in clone-with-host-address-acknowledges-commits, but the controllers probe the primary between the INSERT and the faults.
# Expected: the shard elects nobody without that row.
WAITS_FOR_PROBES=1 exec "$(dirname "$0")/clone-with-host-address-acknowledges-commits.sh"
