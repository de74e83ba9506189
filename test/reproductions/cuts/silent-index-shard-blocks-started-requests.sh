#!/usr/bin/env bash
# Trigger: during a cutover, an attached new shard that owns no range stops answering. Meanwhile two clients insert new
# customers on the other new shard, and two read customers by the old key. No client has a row on the silent shard.
# Expected: every client continues after about 5 s. Actual: clients wait for as long as the shard is silent, although the map has its outage.
# WITHOUT_TRIGGER=1 starts the clients 8 s after the shard has stopped.
# Checks a time limit.
# shellcheck disable=SC2154 # lib.sh assigns mover_dsns and attach_flags, and lookup.bash assigns tenant_id.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
for index in 0 1 2; do start_server $index; done
attach_servers 0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT id, id FROM generate_series(1, 200) AS id;
SQL
start_move --target "${mover_dsns[1]}" --target "${mover_dsns[2]}" "${attach_flags[@]}"
run_pgrekey reshard cutover --percent 25
find_tenant shard2_000

client_names=(writer1 writer2 reader1 reader2)
print_statements() { # CLIENT_NAME; each statement adds one line to the client's log, also if it fails
    local index
    for ((index = 0; index < 3000; index++)); do
        case $1 in
        writer*) echo "INSERT INTO invoices VALUES ($((${1#writer} * 10000 + index)), $tenant_id) RETURNING 1;" ;;
        reader*) echo "SELECT count(*) FROM invoices WHERE customer_id = $((index % 200));" ;;
        esac
        sleep 0.03
    done
}
start_clients() {
    local name
    for name in "${client_names[@]}"; do print_statements "$name" | "${psql_command[@]}" "$dsn" &>"$work_directory/$name.log" & done
}
count_answers() { wc -l <"$work_directory/$1.log"; } # CLIENT_NAME
declare -A answer_counts
record_answer_counts() { for name in "${client_names[@]}"; do answer_counts[$name]=$(count_answers "$name"); done; }
have_all_continued() {
    waiting_names=()
    for name in "${client_names[@]}"; do (($(count_answers "$name") > answer_counts[$name] + 10)) || waiting_names+=("$name"); done
    ((${#waiting_names[@]} == 0))
}

if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    start_clients
    sleep 1; record_answer_counts
    wait_until 15 have_all_continued || fail_setup "clients ${waiting_names[*]} get no answers"
fi
suspend_server "$(head -n 1 "$work_directory/server2/data/postmaster.pid")"
sleep 8
[[ ! ${WITHOUT_TRIGGER:-} ]] || { start_clients; sleep 1; }
record_answer_counts
if ! wait_until 30 have_all_continued; then
    timeout_seconds=5 try_sql "INSERT INTO invoices SELECT id, $tenant_id FROM generate_series(1001, 1040) AS id" && result=success
    report_fault "every client to continue within 38 s" "still waiting: ${waiting_names[*]}; a new client's insert: $result"
fi
