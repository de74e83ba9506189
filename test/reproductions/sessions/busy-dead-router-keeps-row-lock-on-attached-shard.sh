#!/usr/bin/env bash
# Trigger: as in router-power-loss-keeps-row-locks-on-attached-shard, but the shard's answer to one transaction is never acknowledged.
# Expected: its lock ends within 60 s. Actual: it stays until the kernel's retransmissions end, after about 15 minutes.
IS_BUSY=1 exec "$(dirname "$0")/router-power-loss-keeps-row-locks-on-attached-shard.sh"
