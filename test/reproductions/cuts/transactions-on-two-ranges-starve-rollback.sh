#!/usr/bin/env bash
# Trigger: after a cutover to 4 shards, 60 clients run transactions that update one row, sleep for 0.1 s, update a row of another
# tenant by the old key alone, and sleep again. No transaction waits for another. The operator runs `reshard abort`.
# Expected: every range moves back, since all transactions are short.
# Actual: no range moves. A transaction that holds one range of the batch waits for another, which the freeze has already locked.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cuts.bash"

create_moved_invoices 4
pause='\sleep 100 ms'
[[ ! ${WITHOUT_TRIGGER:-} ]] || pause='\sleep 0 ms'
start_load 60 '\set other 1 + (:id - 1 + 60 * 83) % 9960' 'BEGIN;' \
    'UPDATE invoices SET total = total + 1 WHERE customer_id = :id AND tenant_id = :id;' "$pause" \
    'UPDATE invoices SET total = total + 1 WHERE customer_id = :other;' "$pause" 'COMMIT;'
assert_ranges_move_back abort
