#!/usr/bin/env bash
# A policy hides rows with IS DISTINCT FROM on a citext column. The new shards compare it as text, and so show a hidden row.
# WITHOUT_TRIGGER=1 compares with <>.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

comparison='IS DISTINCT FROM'; [[ ! ${WITHOUT_TRIGGER:-} ]] || comparison='<>'
start_cluster --shards 2 <<SQL
CREATE EXTENSION citext;
CREATE TABLE notes (customer_id int NOT NULL, tenant_id int NOT NULL, label citext, id bigserial PRIMARY KEY);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY hide_private ON notes USING (label $comparison 'private') WITH CHECK (true);
SQL
run_sql "INSERT INTO notes VALUES (1, 11, 'public'), (1, 11, 'Private')"
assert_sql "the labels before the move" public "SELECT label FROM notes"
run_move --shards=2
assert_sql "the labels after the move" public "SELECT label FROM notes"
