#!/usr/bin/env bash
# Trigger: as in stale-map-catches-up-while-shards-are-down, but the controller is killed as its etcd starts, and restarts without the flag.
# Expected: the writes after the retirement, or an error. Actual: the controllers never elect a leader.
IS_KILLED=1 exec "$(dirname "$0")/stale-map-catches-up-while-shards-are-down.sh"
