#!/usr/bin/env bash
# A policy hides the first row of a trigger's query with LIMIT 1. The enclosing triggers test only that row, and miss the follower row after it.
# Expected: 0. Actual: the amount of a row that the transaction has deleted. WITHOUT_TRIGGER=1 omits LIMIT.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"

limit_clause="LIMIT 1"; [[ ! ${WITHOUT_TRIGGER:-} ]] || limit_clause=""
start_cluster --shards 1 --assume-colocated all <<SQL
CREATE TABLE credits (customer_id int NOT NULL, tenant_id int NOT NULL, device_id int, amount int, id bigserial PRIMARY KEY);
INSERT INTO credits VALUES (1, 11, 1, 100);
CREATE TABLE reports (customer_id int NOT NULL, tenant_id int NOT NULL, device_id int, result int, id bigserial PRIMARY KEY);
ALTER TABLE credits ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY hide_empty ON credits USING (amount > 0) WITH CHECK (true);
CREATE FUNCTION store_result() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    NEW.result := coalesce((SELECT amount FROM credits WHERE device_id = NEW.device_id ORDER BY amount $limit_clause), 0);
    RETURN NEW; END';
CREATE TRIGGER store_result BEFORE INSERT ON reports FOR EACH ROW EXECUTE FUNCTION store_result();
SQL
start_move --shards 1 --assume-colocated all
cut_over_at_once --tenant 11
assert_sql "the result" 0 BEGIN "DELETE FROM credits WHERE tenant_id = 11" "INSERT INTO credits VALUES (1, 2, 1, 0)" \
    "INSERT INTO reports VALUES (1, 2, 1) RETURNING result" COMMIT
