#!/usr/bin/env bash
# Trigger: the source's rows are stored in the order of the new key, and the primary of the shard that receives them stops answering.
# Expected: with --max-rate 10MB/s, the source's agent reads and writes under 30 MB/s in every second.
# Actual: rows that are spilled are not paced, so it reads the table and writes the spill files at the speed of the disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
timeout_seconds=180
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, body text, PRIMARY KEY (customer_id, tenant_id, id));
ALTER TABLE invoices ALTER body SET STORAGE PLAIN;
SQL
run_sql "INSERT INTO invoices SELECT 1, id / 75001, id, repeat(md5(id::text), 120) FROM generate_series(1, 150000) AS id"
agent_pid=$(get_cluster_status '(.shards[0].replicas[] | select(.role == "primary")) as $primary | .agents[] | select(.name == $primary.host).pid')
run_pgrekey reshard throttle --max-rate 10MB/s --min-rate 10MB/s
run_refusable_pgrekey reshard start --key tenant_id --shards 2
find_loading_shard() { # sets $postmaster_pid
    local dsn
    while read -r dsn postmaster_pid; do is_sql_true "SELECT EXISTS (SELECT FROM invoices)" && return; done < <(
        get_cluster_status '.shards[] | select(.layout == "target").replicas[] | select(.role == "primary") | "\(.dsn) \(.pid)"')
    return 1
}
wait_until 120 find_loading_shard || fail_setup "no new shard has received a row"
[[ ${WITHOUT_TRIGGER:-} ]] || suspend_server "$postmaster_pid"
get_written_bytes() { awk '$1 == "wchar:" { print $2 }' "/proc/$agent_pid/io"; }
get_read_bytes() { awk '$1 == "rchar:" { print $2 }' "/proc/$agent_pid/io"; }
max_rate=0
for _ in {1..15}; do
    written_bytes=$(get_written_bytes) read_bytes=$(get_read_bytes) start_time=${EPOCHREALTIME/./}
    sleep 1
    rate=$((($(get_written_bytes) - written_bytes) / (${EPOCHREALTIME/./} - start_time)))
    echo "written $rate MB/s, read $((($(get_read_bytes) - read_bytes) / (${EPOCHREALTIME/./} - start_time))) MB/s" >&2
    ((rate <= max_rate)) || max_rate=$rate
done
((max_rate < 30)) || report_fault "writes under 30 MB/s with --max-rate 10MB/s" "$max_rate MB/s"
