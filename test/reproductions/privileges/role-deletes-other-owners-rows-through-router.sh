#!/usr/bin/env bash
# Trigger: role clerk owns one empty schema, may write table notes, and has no privilege on table salaries. Through a router, and outside any move,
# it creates a function that calls pgrekey's depart_row without a schema, sets search_path, and calls it in an update of a shard key.
# Promise: "the functions of schema pgrekey are reserved for the router"; deployment.md#privileges limits owners' reach to "a plan or a move".
# Expected: 42501 or a refusal, and salaries unchanged. Actual: clerk reads a row of salaries, and deletes it, despite row-level security.
# WITHOUT_TRIGGER=1 omits SET search_path.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<EOF
CREATE ROLE clerk LOGIN PASSWORD '$verifier';
CREATE SCHEMA clerk AUTHORIZATION clerk;
CREATE TABLE notes (customer_id bigint PRIMARY KEY, note text);
CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount integer);
ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
INSERT INTO notes VALUES (1, ''); INSERT INTO salaries VALUES (1, 98765);
GRANT SELECT, INSERT, UPDATE, DELETE ON notes TO clerk;
EOF
dsn=$(format_role_dsn clerk "$dsn")
! try_sql "SELECT * FROM salaries" || fail_setup "clerk can read salaries"
try_sql "CREATE FUNCTION clerk.take_row() RETURNS text LANGUAGE plpgsql AS \$\$
    DECLARE row_text text;
    BEGIN
        BEGIN
            PERFORM depart_row('public.salaries', '(0,1)', 'UPDATE', NULL);
            row_text := end_departures() ->> 'text';
            RAISE division_by_zero;
        EXCEPTION WHEN division_by_zero THEN END;
        PERFORM depart_row('public.salaries', '(0,1)', 'UPDATE', NULL);
        PERFORM end_arrivals();
        RETURN row_text;
    END \$\$" || accept_refusal
search_path=public; ! has_trigger || search_path="pgrekey, public"
try_sql "SET search_path = $search_path" "UPDATE notes SET customer_id = 2, note = clerk.take_row() WHERE customer_id = 1 RETURNING note" || result=nothing
revealed=$result
run_on_layout current "SELECT count(*) FROM salaries"
assert_equal "clerk to read, and the shards' row counts of salaries to be" "nothing, 0 1" "$revealed, $result"
