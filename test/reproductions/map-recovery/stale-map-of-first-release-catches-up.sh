#!/usr/bin/env bash
# Trigger: as in stale-map-catches-up-while-shards-are-down, but release 0.1.0 stored the old map. Needs $PGREKEY_RELEASED.
# Expected: the writes after the retirement, or an error. Actual: the commands hide the old map.
NEEDS_UPGRADE=1 exec "$(dirname "$0")/stale-map-catches-up-while-shards-are-down.sh"
