#!/usr/bin/env bash
# Trigger: under release 0.1.0 the application stores an id of its own in a serial primary key. The cluster is upgraded, and later
# rows take the default. The control stores that id after the upgrade.
# Promise: "Supplied values of generated keys are unique across shards"; attach and the first cut advance sequences past stored values.
# Expected: 4 different ids, or 23505. Actual: two rows have the primary key 3, without an error.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)"
[[ ${WITHOUT_TRIGGER:-} ]] || run_sql "INSERT INTO invoices VALUES (3, 2)"
upgrade_cluster
[[ ! ${WITHOUT_TRIGGER:-} ]] || run_sql "INSERT INTO invoices VALUES (3, 2)"
for _ in 1 2 3; do try_sql "INSERT INTO invoices (customer_id) VALUES (1)" || [[ $result == 'ERROR 23505'* ]] || fail_setup "$result"; done
assert_sql "count of rows with the primary key 3:" 1 "SELECT count(*) FROM invoices WHERE id + 0 = 3"
