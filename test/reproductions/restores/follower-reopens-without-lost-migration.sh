#!/usr/bin/env bash
# Trigger: as in migration-lost-during-move-blocks-its-end, but the old shard is restored, which serves no range.
# Expected: it stays closed until the migration is repeated, and `abort` finishes. Actual: it reopens without the migration.
RESTORED_SHARD=shard1_000 exec "$(dirname "$0")/migration-lost-during-move-blocks-its-end.sh"
