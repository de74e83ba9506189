#!/usr/bin/env bash
# Trigger: as in collected-log-blocks-restart-after-power-loss, but log_directory is outside the instance's directory.
# Expected: the shard elects a primary and returns the acknowledged row.
# Actual: it never has one, because the agent does not read a file to which other instances can write.
HAS_EXTERNAL_LOG_DIRECTORY=1 IS_COLLECTED=1 exec "$(dirname "$0")/verbose-log-blocks-restart-after-power-loss.sh"
