#!/usr/bin/env bash
# Trigger: on an attached shard, a transaction updates a row and then reads a large result, whose client pauses for 45 s. No fault, no other client.
# Expected: all rows, and the commit. Actual: the shard closes the router's connection after 30 s (tcp_user_timeout), and the transaction is lost.
# WITHOUT_TRIGGER=1 omits the update.
# shellcheck disable=SC2154 # lib.sh assigns dsn and result.
. "$(dirname "$0")/../lib.sh"
start_server 0
attach_servers 0 <<<"CREATE TABLE exports (customer_id bigint PRIMARY KEY, is_done boolean); INSERT INTO exports VALUES (1, false);
    CREATE TABLE orders (customer_id bigint, id bigint, note text, PRIMARY KEY (customer_id, id));
    INSERT INTO orders SELECT 1, id, repeat('x', 1000) FROM generate_series(1, 60000) id"
first_sql="UPDATE exports SET is_done = true WHERE customer_id = 1"
[[ ! ${WITHOUT_TRIGGER:-} ]] || first_sql="SELECT 1 FROM exports WHERE customer_id = 1 AND is_done"
row_count=$({ "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" -c BEGIN -c "$first_sql" -c "COPY (SELECT * FROM orders WHERE customer_id = 1) TO STDOUT" -c COMMIT \
    2>"$work_directory/client.log" || true; } | { sleep 45; wc -l; })
[[ $row_count == 60000 && ! -s $work_directory/client.log ]] || report_fault "60000 rows and a commit" "$row_count rows, $(cat "$work_directory/client.log")"
