#!/usr/bin/env bash
# Trigger: under release 0.1.0, after the cutover, `reshard verify` reports a row that the old layout lacks. The operator upgrades, and
# then runs `reshard rollback`. The control upgrades before that verification.
# Promise: CHANGELOG.md, "A running move": `rollback` and `abort` fail for the ranges that a verification found to differ.
# Expected: the rollback is refused, so clients still read 100 rows. Actual: it succeeds, and clients read 99.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster <<'SQL'
CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO orders SELECT n, n FROM generate_series(1, 100) n;
SQL
run_move
run_on_layout current "SET session_replication_role = replica; SET pgrekey.is_routed = on" "DELETE FROM orders WHERE customer_id = 42"
[[ ! ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
if try_pgrekey reshard verify || [[ $result != *orders* ]]; then fail_setup "reshard verify reported no difference in table orders: $result"; fi
[[ ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
try_pgrekey reshard rollback || (($? != 124)) || report_fault "reshard rollback to finish or to be refused" "$result"
assert_sql "row count" 100 "SELECT count(*) FROM orders"
