#!/usr/bin/env bash
# Trigger: as in large-copy-fires-dynamic-trigger-between-batches, but a query returns the name of the table.
# Expected: every line has total 30, or a refusal. Actual: lines of an invoice that spans two batches have a part of the total.
# WITHOUT_TRIGGER=1 copies less than a million values.
IS_DYNAMIC=1 QUERIES_NAME=1 exec "$(dirname "$0")/large-copy-fires-deferrable-trigger-between-batches.sh"
