#!/usr/bin/env bash
# Trigger: 150 clients repeat a transaction that inserts their own sharded row and then updates their own row of a reference table.
# All settings have their defaults.
# Expected: all commit, one at a time, as they do if the update precedes the insert.
# Actual: the holder of the reference lock waits for connections and reserve tokens that the lock's waiters hold. Only their
# lock timeouts free any, so about three transactions commit per second, and most clients get 53300.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/load.bash"

start_cluster --shards 3 --reference-table plans <<'SQL'
CREATE TABLE invoices (customer_id bigint NOT NULL);
CREATE TABLE plans (id bigint PRIMARY KEY, use_count bigint NOT NULL DEFAULT 0);
INSERT INTO plans SELECT generate_series(0, 149);
SQL
statements=('INSERT INTO invoices VALUES (:client_id);' 'UPDATE plans SET use_count = use_count + 1 WHERE id = :client_id;')
[[ ! ${WITHOUT_TRIGGER:-} ]] || statements=("${statements[1]}" "${statements[0]}")
write_script write 'BEGIN;' "${statements[@]}" 'COMMIT;'
assert_load_succeeds "every transaction to commit" -c 150 -T 20 -f write.sql
