#!/usr/bin/env bash
# Trigger: after a cutover, 4 clients insert up to 200 rows a second. The old shard applies about 100, as if its disk were slow.
# The operator runs `reshard abort`.
# Expected: the routers slow the writers, and every range moves back.
# Actual: the reverse stream's lag grows without end, so no probe passes and no range moves.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cuts.bash"

sleep_seconds=0.01
[[ ! ${WITHOUT_TRIGGER:-} ]] || sleep_seconds=0
start_cluster --shards 1 <<SQL
CREATE FUNCTION delay_applier(total bigint) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS \$\$ BEGIN
    IF total < 0 AND current_setting('session_replication_role') = 'replica' THEN PERFORM pg_sleep($sleep_seconds); END IF;
    RETURN true;
END \$\$;
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total bigint CHECK (delay_applier(total)));
SQL
run_sql "INSERT INTO invoices VALUES $(seq 1000 | sed 's/.*/(&, &, 0)/' | paste -sd ,)"
run_move --shards 1 --assume-colocated invoices_total_check
start_load 4 'INSERT INTO invoices VALUES (:id, :id, -1);' '\sleep 20 ms'
assert_ranges_move_back 'abort'
