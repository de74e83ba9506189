#!/usr/bin/env bash
# A deferred audit trigger stores current_query(), as the PostgreSQL wiki's audit trigger does. One INSERT on one shard fires it.
# Promise: guarantees.md (PostgreSQL's answer or a refusal). Expected: the INSERT (release 0.2.0 stores NULL).
# Actual: "SELECT pgrekey.run_deferred_triggers(...". WITHOUT_TRIGGER=1 makes the trigger immediate.
. "$(dirname "$0")/../lib.sh"
timing='DEFERRABLE INITIALLY DEFERRED'; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || timing=''
start_cluster <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE history (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, client_query text);
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    INSERT INTO history (customer_id, client_query) VALUES (NEW.customer_id, current_query());
    RETURN NULL;
END \$\$;
CREATE CONSTRAINT TRIGGER record_history AFTER INSERT ON orders $timing FOR EACH ROW EXECUTE FUNCTION record_history();
SQL
run_refusable_sql "INSERT INTO orders VALUES (1)"
assert_sql "start of the audited query" "INSERT INTO orders" "SELECT left(client_query, 18) FROM history"
echo "as expected"
