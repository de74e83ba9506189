#!/usr/bin/env bash
# A view has (tenant_id, name) IN (SELECT ...) with a citext name. PostgreSQL deparses only the first column's operator.
# Expected: the same rows after the move. Actual: the new shards compare text. WITHOUT_TRIGGER=1 uses EXISTS.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition='(customer_id, tenant_id, name) IN (SELECT customer_id, tenant_id, name FROM bans)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || condition='EXISTS (SELECT FROM bans b WHERE b.customer_id = u.customer_id AND b.tenant_id = u.tenant_id AND b.name = u.name)'
start_cluster --shards 1 <<SQL
CREATE EXTENSION citext;
CREATE TABLE users (customer_id int NOT NULL, tenant_id int NOT NULL, name citext, id bigserial PRIMARY KEY);
CREATE TABLE bans (customer_id int NOT NULL, tenant_id int NOT NULL, name citext, id bigserial PRIMARY KEY);
CREATE VIEW banned_users AS SELECT id FROM users u WHERE $condition;
SQL
assert_sql "the row count before the move" 1 "INSERT INTO users VALUES (1, 11, 'ann')" "INSERT INTO bans VALUES (1, 11, 'Ann')" \
    "SELECT count(*) FROM banned_users"
run_move --shards=1
assert_sql "the row count after the move" 1 "SELECT count(*) FROM banned_users"
