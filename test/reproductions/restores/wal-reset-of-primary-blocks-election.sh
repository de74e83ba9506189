#!/usr/bin/env bash
# Trigger: every host loses power, and pg_resetwal runs on the primary's data before the hosts start.
# Expected: the standbys elect a primary with every acknowledged row. Actual: the replica never votes, so the shard has no primary.
IS_WAL_RESET=1 exec "$(dirname "$0")/single-user-backup-wins-election.sh"
