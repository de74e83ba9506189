#!/usr/bin/env bash
# Trigger: an audit trigger with EXCEPTION WHEN OTHERS inserts a row with the keys of its invoice. Batch INSERTs run while a cutover's
# freeze waits 0.6 s for an open transaction and gives up. The handler catches PR002, and the invoices' own check runs after the freeze has ended.
# Expected: one audit row for each acknowledged invoice. Actual: audit rows are missing.
# WITHOUT_TRIGGER=1 leaves out the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, PRIMARY KEY (customer_id, tenant_id, id));
CREATE TABLE audit_log (customer_id bigint, tenant_id bigint, id bigint, PRIMARY KEY (customer_id, tenant_id, id));
CREATE FUNCTION audit_invoice() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
    INSERT INTO audit_log (customer_id, tenant_id, id) VALUES (NEW.customer_id, NEW.tenant_id, NEW.id); RETURN NEW;
EXCEPTION WHEN OTHERS THEN RAISE LOG 'cannot audit: %', SQLERRM; RETURN NEW; END$$;
CREATE TRIGGER audit_invoice BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION audit_invoice();
SQL
start_move --shards=2 --no-default-lookups
assert_pgrekey reshard verify
format_batch() { # FIRST_ID; 200 invoices of customer 1 and tenants 1 to 100
    seq "$1" $(($1 + 199)) | awk '{ printf "%s(1, %d, %d)", (NR == 1 ? "INSERT INTO invoices VALUES " : ", "), $1 % 100 + 1, $1 } END { print ";" }'
}
write_batches() { # WRITER_INDEX DEADLINE
    local first_id
    first_id=$(($1 * 100000000))
    while ((SECONDS < $2)); do format_batch $((first_id += 200)); done | "${psql_command[@]}" "$dsn" &>/dev/null
}
hold_transactions() { # DEADLINE; each transaction lasts 1 s
    local first_id=0
    while ((SECONDS < $1)); do echo "BEGIN;"; format_batch $((first_id += 200)); sleep 1; echo "COMMIT;"; done | "${psql_command[@]}" "$dsn" &>/dev/null
}
client_pids=()
hold_transactions $((SECONDS + 20)) & client_pids+=($!)
for writer_index in 1 2 3; do write_batches "$writer_index" $((SECONDS + 20)) & client_pids+=($!); done
sleep 1
if has_trigger; then timeout_seconds=70 assert_pgrekey reshard cutover; fi
wait "${client_pids[@]}" || true
run_sql "SELECT count(*) FROM invoices"
assert_sql "audit row count" "$result" "SELECT count(*) FROM audit_log"
