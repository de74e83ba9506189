#!/usr/bin/env bash
# Trigger: a move has filled an attached shard of version 15 and was retired. The operator upgrades that server with pg_upgrade, which changes
# its system identifier, adds a standby, and runs `cluster attach` again with both addresses. The control only restarts the server.
# Promise: "Run `cluster attach` again to change addresses, passwords or roles"; the leader follows a promoted server.
# Expected: the command succeeds. Actual: it is refused for good, as is a restore of the map, and such a shard cannot be attached anew.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
old_bin=${POSTGRES_BIN_15:-/usr/lib/postgresql/15/bin}
POSTGRES_BIN=$old_bin start_server 0; POSTGRES_BIN=$old_bin start_server 1
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices VALUES (1, 1)"
run_move --target "${mover_dsns[1]}" "${attach_flags[@]}"
run_pgrekey reshard retire --yes; run_pgrekey cluster detach
stop_server 1 fast
directory=$work_directory/server1
if [[ ${WITHOUT_TRIGGER:-} ]]; then POSTGRES_BIN=$old_bin
else
    mv "$directory/data" "$directory/old"
    run_server_program initdb -N -A trust -U postgres -E UTF8 --locale C --lc-ctype C.UTF-8 --no-data-checksums -D "$directory/data" >/dev/null
    printf '%s\n' wal_level=logical max_prepared_transactions=100 timezone=UTC >>"$directory/data/postgresql.conf"
    result=$(cd "$directory" && $( ((EUID)) || echo runuser -u postgres --) "$POSTGRES_BIN/pg_upgrade" -N -U postgres -b "$old_bin" -d old -D data \
        -p "$(find_free_port)" -P "$(find_free_port)" 2>&1) || fail_setup "pg_upgrade: ${result: -400}"
fi
start_stopped_server 1
wait_until 20 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row" "$result"
start_standby 2 1
assert_pgrekey cluster attach "${attach_flags[@]}" --shard "$(format_shard_dsn 1 2)"
