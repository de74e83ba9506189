#!/usr/bin/env bash
# Trigger: as in single-user-backup-of-first-release-wins-election, but the copy is taken after the upgrade, from a primary that 0.1.0 started.
# Needs $PGREKEY_RELEASED. Expected: the standbys win the election. Actual: the copy wins, and the acknowledged row is lost.
COPIES_AFTER_UPGRADE=1 exec "$(dirname "$0")/single-user-backup-of-first-release-wins-election.sh"
