#!/usr/bin/env bash
# Trigger: the disk of a standby's host is cloned, and the clone's PostgreSQL is started by hand. Unlike a base backup, it has the password file.
# Both standbys then stop, and afterwards the primary's host is lost.
# Expected: the INSERT waits for a standby, or survives. Actual: the clone acknowledges it, so neither standby has it.
# WITHOUT_TRIGGER=1 does not start the clone.
IS_CLONE=1 exec "$(dirname "$0")/restored-standby-backup-acknowledges-commits.sh"
