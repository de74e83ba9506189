#!/usr/bin/env bash
# Trigger: a check calls a function whose error message has the word "grant", and a client updates the shard key. The control's message does not.
# Expected: the row moves. Actual: the router takes the string for a GRANT statement, and refuses the update.
. "$(dirname "$0")/../lib.sh"
verb=grant; [[ ! ${WITHOUT_TRIGGER:-} ]] || verb=give
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<SQL
CREATE FUNCTION is_discount(percent int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS \$\$
    BEGIN IF percent > 50 THEN RAISE 'cannot $verb this discount'; END IF; RETURN true; END \$\$;
CREATE TABLE discounts (customer_id bigint PRIMARY KEY, percent int CHECK (is_discount(percent)));
SQL
run_sql "INSERT INTO discounts VALUES (1, 10)"
assert_sql "the moved key" 2 "UPDATE discounts SET customer_id = 2 WHERE customer_id = 1 RETURNING customer_id"
