#!/usr/bin/env bash
# A view has NULLIF on a citext column. An attached target must not compare it as text.
# shellcheck disable=SC2154 # lib.sh assigns mover_dsns and attach_flags.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 <<'SQL'
CREATE EXTENSION citext;
CREATE TABLE notes (customer_id int, tenant_id int, label citext, PRIMARY KEY (customer_id, tenant_id));
CREATE VIEW private_notes AS SELECT * FROM notes WHERE NULLIF(label, 'private') IS NULL;
INSERT INTO notes VALUES (1, 1, 'Private');
SQL
run_move --target "${mover_dsns[1]}" "${attach_flags[@]}"
assert_sql "the labels after the move" Private "SELECT label FROM private_notes"
