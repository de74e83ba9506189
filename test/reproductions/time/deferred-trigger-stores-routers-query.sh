#!/usr/bin/env bash
# A deferred audit trigger stores current_query(), as the PostgreSQL wiki's audit trigger does. One INSERT on one shard fires it.
# Expected: a value that one server stores, which is the INSERT, NULL or COMMIT. Actual: "SELECT pgrekey.run_deferred_triggers(...".
# WITHOUT_TRIGGER=1 makes the trigger immediate.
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
run_sql "SELECT coalesce(client_query, 'NULL') FROM history"
[[ $result =~ ^(INSERT\ INTO\ orders.*|NULL|COMMIT)$ ]] || report_fault "the INSERT, NULL or COMMIT" "$result"
for dsn in "$dsn" $(get_primary_dsns current); do # In a transaction block, the router and the customer's own shard agree exactly.
    try_sql "DELETE FROM history" "DELETE FROM orders" BEGIN "INSERT INTO orders VALUES (1)" COMMIT "SELECT client_query FROM history" &&
        audited_queries+=("$result")
done
assert_equal "audited queries" "COMMIT COMMIT" "${audited_queries[*]}"
