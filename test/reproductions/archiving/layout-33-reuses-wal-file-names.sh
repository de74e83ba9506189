#!/usr/bin/env bash
# Trigger: all shards archive with the manual's command. 31 moves are started and aborted, as in rehearsals, and the next one is completed.
# Expected: "Each shard has its own system identifier and WAL file names", so the new shard archives its WAL and `retire` finishes.
# Actual: layout 33 has the timelines of layout 1, whose segments have the same names. It archives nothing, and `retire` is refused.
. "$(dirname "$0")/../lib.sh"

archive=$work_directory/wal aborted_count=31
[[ ! ${WITHOUT_TRIGGER:-} ]] || aborted_count=30
install -d -m 777 "$archive"
start_cluster --shards 1 --postgres-setting archive_mode=on \
    --postgres-setting "archive_command=test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f" \
    <<<'CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));'
for id in {1..20}; do run_sql "INSERT INTO invoices VALUES ($id, $id)"; run_on_layout current "SELECT pg_switch_wal()"; done
for ((move_index = 0; move_index < aborted_count; move_index++)); do
    run_pgrekey reshard start --key tenant_id --shards 1
    run_pgrekey reshard abort
    run_pgrekey reshard cleanup --yes
done
run_move --shards 1
run_sql "INSERT INTO invoices VALUES (21, 21)"
dsn=$(get_primary_dsns target) run_sql "SELECT pg_walfile_name(pg_switch_wal())"
segment_name=$result
dsn=$(get_primary_dsns target) wait_until 15 is_sql_true "SELECT last_archived_wal >= '$segment_name' FROM pg_stat_archiver" || true
assert_pgrekey reshard retire --yes
