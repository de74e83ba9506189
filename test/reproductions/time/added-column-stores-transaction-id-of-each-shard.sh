#!/usr/bin/env bash
# Trigger: ALTER TABLE fills the present rows with the transaction ID: by a default, a domain, a function and USING.
# Expected: one ID on all shards, which a later insert of the transaction gets too. Actual: each shard's own.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE audit (customer_id bigint, converted_id int, tenant_id bigint DEFAULT 1); INSERT INTO audit VALUES (1), (2);
    CREATE FUNCTION read_id() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN txid_current(); END';
    CREATE FUNCTION read_dynamic_id(OUT id bigint) LANGUAGE plpgsql STABLE AS 'BEGIN EXECUTE ''SELECT txid_current()'' INTO id; END'"
dsn=$(get_primary_dsns current | head -n 1) run_sql "DO 'BEGIN FOR n IN 1..5000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END'"
run_sql BEGIN "ALTER TABLE audit ADD default_id bigint DEFAULT txid_current(), ADD full_id xid8 DEFAULT pg_current_xact_id()" \
    "ALTER TABLE audit ADD function_id bigint DEFAULT read_id()" "INSERT INTO audit VALUES (1), (2)" \
    "CREATE DOMAIN id_domain AS bigint DEFAULT txid_current()" "ALTER TABLE audit ADD domain_id id_domain" \
    "ALTER TABLE audit ALTER converted_id TYPE bigint USING txid_current(), ALTER domain_id TYPE bigint" "DROP DOMAIN id_domain" COMMIT
assert_sql "count of transaction IDs" 1 \
    "SELECT count(DISTINCT id) FROM audit, unnest(ARRAY[default_id, full_id::text::bigint, function_id, domain_id, converted_id]) AS id"
run_sql "INSERT INTO audit VALUES (1), (2)"
assert_sql "count of transaction IDs after another transaction" 2 "SELECT count(DISTINCT default_id) FROM audit"
assert_sql "count of transaction IDs from a new function" 1 BEGIN \
    "CREATE FUNCTION read_new_id() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN txid_current(); END'" \
    "ALTER TABLE audit ADD new_id bigint DEFAULT read_new_id()" COMMIT "SELECT count(DISTINCT new_id) FROM audit"
assert_sql_or_refusal "count of transaction IDs from dynamic SQL" 1 \
    "ALTER TABLE audit ADD dynamic_id bigint DEFAULT read_dynamic_id()" "SELECT count(DISTINCT dynamic_id) FROM audit"
start_move
assert_sql_or_refusal "count of transaction IDs during a move" 1 \
    "ALTER TABLE audit ADD move_id bigint DEFAULT txid_current()" "SELECT count(DISTINCT move_id) FROM audit"
