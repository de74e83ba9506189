#!/usr/bin/env bash
# citext is in a schema outside search_path, so a view's JOIN USING compares text, as after any pg_dump restore.
# Expected: the same rows after the move. Actual: the new shards compare citext. WITHOUT_TRIGGER=1 joins with ON.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition='USING (customer_id, tenant_id, name)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || condition='ON a.customer_id = b.customer_id AND a.tenant_id = b.tenant_id AND a.name = b.name'
start_cluster --shards 1 <<SQL
CREATE SCHEMA extensions;
CREATE EXTENSION citext SCHEMA extensions;
CREATE TABLE users (customer_id int NOT NULL, tenant_id int NOT NULL, name extensions.citext, id bigserial PRIMARY KEY);
CREATE VIEW pairs AS SELECT a.id FROM users a JOIN users b $condition;
SQL
assert_sql "the row count before the move" 2 "INSERT INTO users VALUES (1, 11, 'ann'), (1, 11, 'Ann')" "SELECT count(*) FROM pairs"
run_move --shards=1
assert_sql "the row count after the move" 2 "SELECT count(*) FROM pairs"
