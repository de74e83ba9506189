#!/usr/bin/env bash
# As after a pg_dump restore, a view's JOIN USING compares text, while its WHERE has citext's qualified operator.
# Expected: the same rows after the move. Actual: USING compares citext on the new shards. WITHOUT_TRIGGER=1 omits WHERE.
# CLAUSE="GROUP BY a.id, b.id" has the same result, because pg_dump then writes the view as a RULE entry.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

clause=${CLAUSE:-"WHERE a.name OPERATOR(extensions.=) 'ann'"}; [[ ! ${WITHOUT_TRIGGER:-} ]] || clause=''
start_cluster --shards 1 <<SQL
CREATE SCHEMA extensions;
CREATE EXTENSION citext SCHEMA extensions;
CREATE TABLE users (customer_id int NOT NULL, tenant_id int NOT NULL, name extensions.citext, id bigserial PRIMARY KEY);
CREATE VIEW pairs AS SELECT a.id, a.name FROM users a JOIN users b USING (customer_id, tenant_id, name) $clause;
SQL
assert_sql "the row count before the move" 2 "INSERT INTO users VALUES (1, 11, 'ann'), (1, 11, 'Ann')" "SELECT count(*) FROM pairs"
run_move --shards=1
assert_sql "the row count after the move" 2 "SELECT count(*) FROM pairs"
