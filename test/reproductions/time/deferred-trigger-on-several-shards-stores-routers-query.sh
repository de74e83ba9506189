#!/usr/bin/env bash
# Trigger: a deferred trigger with its own search_path stores current_query(), itself and by a default, in a transaction on two shards.
# Expected: COMMIT, as on one server. Actual: "SELECT pgrekey.run_deferred_triggers(...".
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE history (customer_id bigint NOT NULL, client_query text, default_query text DEFAULT current_query());
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, public AS $$ BEGIN
    INSERT INTO history (customer_id, client_query) VALUES (NEW.customer_id, current_query());
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER record_history AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_history();
SQL
run_sql BEGIN "INSERT INTO orders VALUES (1)" "INSERT INTO orders VALUES (2)" COMMIT
assert_sql "stored queries" "COMMIT|COMMIT COMMIT|COMMIT" "SELECT client_query, default_query FROM history"
