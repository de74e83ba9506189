#!/usr/bin/env bash
# Trigger: UPDATE ... WHERE id = 7 takes 2 s, and its only row has already moved. It waits for no lock. Meanwhile a cutover gives the same
# shard other ranges, one cut in about each second. No fault.
# Promise: guarantees.md 4 (a cut holds writes for at most 2 s); release 0.2.0 runs this UPDATE once.
# Expected: it succeeds within 6 s. Actual: each cut discards the finished statement, which is repeated until the cuts end, or fails.
# WITHOUT_TRIGGER=1 runs no cut beside the UPDATE.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
INSERT INTO invoices (customer_id, tenant_id, total) SELECT n, n, 10 FROM generate_series(1, 200) n;
CREATE FUNCTION delay_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2); RETURN NULL; END';
CREATE TRIGGER delay_update AFTER UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION delay_update();
SQL
start_move --shards 1
run_pgrekey reshard cutover --tenant 7
[[ ${WITHOUT_TRIGGER:-} ]] || for percent in $(seq 12 6 90); do "$PGREKEY" reshard cutover --percent "$percent"; sleep 0.7; done &>/dev/null &
sleep 0.5
start_time=$SECONDS
try_sql "UPDATE invoices SET total = total + 1 WHERE id = 7 RETURNING total" || true
duration=$((SECONDS - start_time))
[[ $result == 11 ]] && ((duration <= 6)) || report_fault "total 11 within 6 s" "$result after $duration s"
