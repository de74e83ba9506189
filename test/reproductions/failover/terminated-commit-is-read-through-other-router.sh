#!/usr/bin/env bash
# Trigger: as in terminated-commit-is-read-and-then-lost, but the reader uses another router than the writer.
# Expected: no read returns a value that a later read lacks. Actual: only the writer's router learns of the termination.
ROUTER_COUNT=2 exec "$(dirname "$0")/terminated-commit-is-read-and-then-lost.sh"
