#!/usr/bin/env bash
# A view has JOIN USING on integers, and (tenant_id, name) <= (...) with a citext name. PostgreSQL deparses only the first column's operator.
# Expected: the same rows after the move. Actual: the new shards compare text. WITHOUT_TRIGGER=1 compares only name.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition='(a.tenant_id, a.name) <= (b.tenant_id, b.name)'; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition='a.name <= b.name'
start_cluster --shards 1 <<SQL
CREATE EXTENSION citext;
CREATE TABLE users (customer_id int NOT NULL, tenant_id int NOT NULL, name citext, id bigserial PRIMARY KEY);
CREATE VIEW pairs AS SELECT a.id FROM users a JOIN users b USING (customer_id, tenant_id) WHERE $condition;
SQL
assert_sql "the row count before the move" 4 "INSERT INTO users VALUES (1, 11, 'ann'), (1, 11, 'Ann')" "SELECT count(*) FROM pairs"
run_move --shards=1
assert_sql "the row count after the move" 4 "SELECT count(*) FROM pairs"
