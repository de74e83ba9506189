#!/usr/bin/env bash
# Trigger: as in verbose-log-blocks-restart-after-power-loss, but with logging_collector, which writes $LOG_DESTINATION.
# Expected: the shard elects a primary and returns the acknowledged row. Actual: it never has one, because the agent reads another file.
IS_COLLECTED=1 exec "$(dirname "$0")/verbose-log-blocks-restart-after-power-loss.sh"
