#!/usr/bin/env bash
# Trigger: a client listens on one router while another router commits notifications on one and on several shards,
# through cuts, a rollback, an abort, a second move, its retirement and the deletion of the old shards.
# Expected: the session survives, and receives each notification once. Actual: LISTEN is refused with 0A000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster --routers 2 <<'SQL'
CREATE TABLE events (customer_id bigint, tenant_id bigint, body text, PRIMARY KEY (customer_id, tenant_id, body));
CREATE FUNCTION notify_insert() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('changes', NEW.body); RETURN NULL; END$$;
CREATE TRIGGER notify_insert AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION notify_insert();
SQL
assert_listen listener "$(get_cluster_status '.routers[1].dsn')" changes
send_notifications() { # prints the payloads
    local index=0
    until [[ -e $work_directory/stop ]]; do
        index=$((index + 1))
        "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" -c "NOTIFY changes, 'payload_a$index'" \
            -c "INSERT INTO events VALUES (1, $index, 'payload_b$index'), (2, -$index, 'payload_c$index'); NOTIFY changes, 'payload_d$index'"
        printf '%s\n' payload_{a,b,c,d}$index
    done
}
send_notifications >"$work_directory/sent" 2>&1 &
sender_pid=$!
start_move
assert_pgrekey reshard cutover --percent 50
assert_pgrekey reshard rollback
assert_pgrekey reshard cutover
assert_pgrekey reshard abort
run_move
assert_pgrekey reshard retire --yes
assert_pgrekey reshard cleanup --yes
touch "$work_directory/stop"
wait $sender_pid || report_fault "no failed statement" "$(grep -v ^payload "$work_directory/sent")"
query_client listener "LISTEN barrier" # It follows the notifications of all earlier commits.
assert_equal "differing payloads" none "$(diff <(sort "$work_directory/sent") <(grep -o 'payload_[a-d][0-9]*' <<<"$result" | sort) && echo none)"
