#!/usr/bin/env bash
# Trigger: a transaction sets a savepoint of one name before each step, without RELEASE. A transfer follows the first savepoint, and a cutover
# rolls back its part on the second shard because that blocks the cut. The next SAVEPOINT fails, so the client runs ROLLBACK TO and COMMIT.
# Expected: an error, or both parts of the transfer or none.
# Actual: the failed SAVEPOINT has taken effect on the first shard, so ROLLBACK TO undoes nothing there, and COMMIT stores half of the transfer.
# WITHOUT_TRIGGER=1 gives the second savepoint another name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/savepoint.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, tenant_id bigint, balance int, note text, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO accounts VALUES (1, 1, 0), (2, 2, 0)"
start_move
second_name=other_step; if has_trigger; then second_name=step; fi
open_client writer "$dsn"
query_client writer "BEGIN; UPDATE accounts SET note = 'visited' WHERE customer_id = 1 AND tenant_id = 1"
query_client writer "SAVEPOINT step"
query_client writer "UPDATE accounts SET balance = -100 WHERE customer_id = 1 AND tenant_id = 1"
query_client writer "UPDATE accounts SET balance = 100 WHERE customer_id = 2 AND tenant_id = 2"

run_pgrekey reshard cutover --tenant 2

assert_atomic_recovery "$second_name"
