#!/usr/bin/env bash
# Trigger: after a backup, one of four shards gets most inserts, so the leader gives it a part of another shard's residue class. That other
# shard is restored without the change, while a client keeps inserting. WITHOUT_TRIGGER=1 archives the change before the restore.
# Expected: the primary key stays unique. Actual: the repair reopens the shard with its old class, and both shards issue the same IDs
# until the leader's next review of the classes.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
class_sql="SELECT seqincrement || ' ' || last_value % seqincrement FROM invoices_id_seq, pg_sequence WHERE seqrelid = 'invoices_id_seq'::regclass"
start_cluster --shards 4 "${archive_flags[@]}" <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)"
run_sql "INSERT INTO invoices (customer_id) SELECT generate_series(1, 40)"
declare -A customer_ids shard_dsns remainders
for shard in shard1_00{0..3}; do
    shard_dsns[$shard]=$(get_shard_dsn $shard)
    dsn=${shard_dsns[$shard]} run_sql "SELECT min(customer_id) FROM invoices"; customer_ids[$shard]=$result
    dsn=${shard_dsns[$shard]} run_sql "$class_sql"; remainders[$shard]=${result#* }
done
busy_shard=shard1_000
for shard in shard1_00{1..3}; do ((remainders[$shard] % 2 != remainders[$busy_shard] % 2)) || restored_shard=$shard; done
take_base_backup "$restored_shard"
archive_wal "$restored_shard"
has_larger_class() {
    run_sql "INSERT INTO invoices (customer_id) SELECT ${customer_ids[$busy_shard]} FROM generate_series(1, 3000)"; sleep 0.5
    dsn=${shard_dsns[$busy_shard]} run_sql "$class_sql"; [[ $result == "2 $((remainders[$busy_shard] % 2))" ]]
}
wait_until 60 has_larger_class || fail_setup "the class of $busy_shard is $result"
[[ ! ${WITHOUT_TRIGGER:-} ]] || archive_wal "$restored_shard"

insert_rows() { # runs until the file stop exists; the errors during the restore are expected
    local attempt
    for ((attempt = 0; attempt < 3000; attempt++)); do
        [[ ! -e $work_directory/stop ]] || break
        echo "INSERT INTO invoices (customer_id) VALUES (${customer_ids[$restored_shard]});"; sleep 0.02
        echo "INSERT INTO invoices (customer_id) VALUES (${customer_ids[$busy_shard]});"
    done | "${psql_command[@]}" "$dsn" &>"$work_directory/client.log" || true
}
restore_without_later_wal "$restored_shard"
insert_rows &
client_pid=$!
timeout_seconds=5 wait_until 40 try_sql "SELECT count(*) FROM invoices" || report_fault "an answer" "$result"
sleep 3
touch "$work_directory/stop"; wait "$client_pid"
run_sql "SELECT id FROM invoices" # The router relies on the key's uniqueness in a GROUP BY.
assert_equal "the count of duplicate primary keys" 0 "$(tr ' ' '\n' <<<"$result" | sort | uniq -d | wc -l)"
