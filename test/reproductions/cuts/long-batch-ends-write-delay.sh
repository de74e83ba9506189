#!/usr/bin/env bash
# Trigger: after a cutover, 4 clients insert up to 200 rows a second. The old shard applies about 25, as if its disk were slow.
# The operator runs `reshard abort`. The longest write delay would limit the clients to 8 rows a second.
# Expected: the routers slow the writers below the rate of the stream.
# Actual: the delay rises only when the applier commits a batch, and each batch is larger than the last. Once one takes 20 s,
# the stream counts as stalled and the delay ends. So the lag grows without end, and no range moves.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cuts.bash"

sleep_seconds=0.04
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
"$PGREKEY" reshard abort &>"$work_directory/command.log" </dev/null &

get_write_rate() { tail -n 3 "$work_directory/load.log" | awk '{ sum += $4 } END { printf "%d", sum / NR }'; }
is_converging() { sleep 1; (($(get_write_rate) < 25)) || is_moved_range_count_below 1; }
wait_until 35 is_converging || report_fault "abort to slow the writers below 25 rows a second" "$(get_write_rate) after 35 s"
