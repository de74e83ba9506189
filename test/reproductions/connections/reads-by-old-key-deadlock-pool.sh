#!/usr/bin/env bash
# Trigger: after a cutover, 300 clients read single rows by the old key, which uses the move's lookup index, while 4 clients commit
# transactions on two shards. The readers and the writers use different tables, and all settings have their defaults.
# Expected: every read succeeds, as it does when the writers' transactions stay on one shard.
# Actual: reads hold all 48 connections of a shard while each waits for a second one to repeat its lookup. The router then serves
# nothing on that shard for 10 s, and its clients get 53300.
. "$(dirname "$0")/../lib.sh"

start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total bigint NOT NULL, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE payments (customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO invoices SELECT id, id % 1000, 0 FROM generate_series(1, 10000) AS id;
SQL
run_move

second_tenant='random(0, 999)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || second_tenant=:first_tenant
printf '%s\n' '\set id random(1, 10000)' 'SELECT total FROM invoices WHERE customer_id = :id;' >"$work_directory/read.sql"
printf '%s\n' '\set first_tenant random(0, 999)' "\\set second_tenant $second_tenant" 'BEGIN;' \
    'INSERT INTO payments VALUES (:first_tenant, :first_tenant);' 'INSERT INTO payments VALUES (:second_tenant, :second_tenant);' 'COMMIT;' \
    >"$work_directory/write.sql"

run_load() { # NAME CLIENT_COUNT
    PGSSLMODE=disable timeout 80 "$POSTGRES_BIN/pgbench" -n -M extended -c "$2" -T 20 -P 1 -f "$work_directory/$1.sql" "$dsn" &>"$work_directory/$1.log"
}
run_load write 4 &
run_load read 300 || true
wait $! || true

stalled_second_count=$(grep -c 'progress: .* s, 0.0 tps' "$work_directory/read.log" || true)
error=$(grep -h -m 1 -o 'ERROR: .*' "$work_directory"/{read,write}.log | head -n 1 || true)
[[ ! $error ]] || report_fault "every read and write to succeed" "$stalled_second_count s without any answer, and $error"
grep -q '^tps = ' "$work_directory/read.log" || fail_setup "pgbench: $(tail -n 3 "$work_directory/read.log")"
grep '^tps = ' "$work_directory/read.log" >&2
