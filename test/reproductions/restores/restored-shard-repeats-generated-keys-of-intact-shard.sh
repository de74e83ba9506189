#!/usr/bin/env bash
# Trigger: a shard issues a generated key whose row ends on the other shard: the client calls nextval first, as Hibernate does,
# or an UPDATE changes the row's shard key. The issuing shard is then restored by operations.md#backups,
# without its last segment. WITHOUT_TRIGGER=1 archives that segment.
# Expected: the primary key stays unique. Actual: plain INSERTs get the IDs of rows that the intact shard still has.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result and archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
start_cluster --replicas "${REPLICA_COUNT:-1}" "${archive_flags[@]}" <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)"
run_sql "INSERT INTO invoices (customer_id) VALUES (1), (2)"
dsn=$(get_shard_dsn shard1_000) run_sql "SELECT customer_id FROM invoices"
restored_customer_id=$result intact_customer_id=$((3 - result))
take_base_backup shard1_000
for _ in {1..20}; do
    run_sql "INSERT INTO invoices (customer_id) VALUES ($restored_customer_id) RETURNING id"
    run_sql "UPDATE invoices SET customer_id = $intact_customer_id WHERE customer_id = $restored_customer_id AND id = $result"
    run_sql "SELECT nextval('invoices_id_seq')"
    run_sql "INSERT INTO invoices VALUES ($result, $intact_customer_id)"
done
[[ -z ${WITHOUT_TRIGGER:-} ]] || archive_wal shard1_000
restore_shard shard1_000
for _ in {1..20}; do try_sql "INSERT INTO invoices (customer_id) VALUES ($restored_customer_id)" || [[ $result == *23505* ]] || fail_setup "$result"; done
run_sql "SELECT id FROM invoices"
assert_equal "count of duplicate primary keys" 0 "$(tr ' ' '\n' <<<"$result" | sort | uniq -d | wc -l)"
