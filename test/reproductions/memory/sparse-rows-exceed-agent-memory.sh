#!/usr/bin/env bash
# Trigger: a table has 200 columns, most of them NULL. During a move from 4 shards to 1, one UPDATE changes its 60,000 rows, which are 5 MB on disk.
# Expected: an agent buffers at most 96 MB of changes, so its peak RSS stays under 512 MiB.
# Actual: the destination's agent decodes a request of up to 8 MB from every source at once, with 32 bytes or more for each NULL.
. "$(dirname "$0")/../lib.sh"

column_count=200
[[ ! ${WITHOUT_TRIGGER:-} ]] || column_count=1
start_cluster --shards 4 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total bigint
    $(seq -f ', custom_field_%g int' $column_count | tr -d '\n'), PRIMARY KEY (customer_id, tenant_id));"
seq 60000 | sed 's/.*/&\t&\t0/' | "${psql_command[@]}" "$dsn" -c 'COPY invoices (customer_id, tenant_id, total) FROM STDIN'
timeout_seconds=90 start_move --shards 1
get_peak_mebibytes() { for pid in $(get_cluster_status '.agents[].pid'); do awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | sort -n | tail -n 1; }
echo "peak RSS after the copy: $(get_peak_mebibytes) MiB" >&2
run_sql "UPDATE invoices SET total = 1"
is_applied() { sleep 1; is_sql_true "SELECT sum(total) = 60000 FROM invoices"; }
dsn=$(get_primary_dsns target) wait_until 90 is_applied || fail_setup "the stream has not applied the UPDATE"
peak_mebibytes=$(get_peak_mebibytes)
echo "peak RSS: $peak_mebibytes MiB" >&2
((peak_mebibytes < 512)) || report_fault "a peak RSS under 512 MiB" "$peak_mebibytes MiB"
