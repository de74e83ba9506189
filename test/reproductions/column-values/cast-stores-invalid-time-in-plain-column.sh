#!/usr/bin/env bash
# Trigger: during a move, an UPDATE stores the result of a cast to timestamp(0), which rounds beyond the type's range, in a timestamp
# column without a precision. WITHOUT_TRIGGER=1 omits the cast.
# Expected: the update is refused, or the move finishes. Actual: the row trigger checks only columns with a precision or a domain, so the
# update succeeds, the stream stops with 22008, and the cutover never finishes.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, valid_until timestamp, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT i, i FROM generate_series(1, 20) i"
timeout_seconds=120 start_move
value="timestamp '294276-12-31 23:59:59.999999'"
[[ ${WITHOUT_TRIGGER:-} ]] || value+="::timestamp(0)"
run_refusable_sql "UPDATE invoices SET valid_until = $value WHERE customer_id = 1 AND tenant_id = 1"
assert_pgrekey reshard cutover
