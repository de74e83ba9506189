#!/usr/bin/env bash
# Trigger: as in large-copy-with-upserted-aggregate-is-refused, but the trigger updates only the totals that are NULL.
# Expected: every total is 30, or a refusal. Actual: an invoice that spans two batches has a part of its total.
# WITHOUT_TRIGGER=1 copies less than a million values.
UPDATES_ONCE=1 exec "$(dirname "$0")/large-copy-with-upserted-aggregate-is-refused.sh"
