#!/usr/bin/env bash
# Trigger: after a cutover to 8 shards, 240 clients run transactions of 0.2 s, each of which updates one row of a random tenant.
# No transaction waits for another, and the cores are mostly idle. The operator runs `reshard rollback`.
# Expected: every range moves back, since all transactions end within 0.7 s.
# Actual: no range moves. The freeze locks the 16 ranges of its batch one after another, waits at each for a transaction that
# began meanwhile, and gives up after 0.6 s. Routers roll back none of them, because each is younger than 250 ms.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cuts.bash"

create_moved_invoices 8
update='UPDATE invoices SET total = total + 1 WHERE customer_id = :id AND tenant_id = :id;'
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    start_load 240 'BEGIN;' "$update" 'COMMIT;' '\sleep 200 ms'
else
    start_load 240 'BEGIN;' "$update" '\sleep 200 ms' 'COMMIT;'
fi
assert_ranges_move_back rollback
