#!/usr/bin/env bash
# A trigger with WHEN (OLD.path IS DISTINCT FROM NEW.path) on an ltree column has a query without the new key.
# Expected: the move finishes, or the plan refuses it. WITHOUT_TRIGGER=1 compares with <>.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

comparison='IS DISTINCT FROM'; [[ ! ${WITHOUT_TRIGGER:-} ]] || comparison='<>'
start_cluster --shards 1 --assume-colocated all <<SQL
CREATE EXTENSION ltree;
CREATE TABLE nodes (customer_id int NOT NULL, tenant_id int NOT NULL, path ltree, parent_id bigint, id bigserial PRIMARY KEY);
CREATE FUNCTION update_paths() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE nodes SET path = NEW.path || id::text WHERE parent_id = NEW.id; RETURN NULL; END';
CREATE TRIGGER update_paths AFTER UPDATE ON nodes FOR EACH ROW WHEN (OLD.path $comparison NEW.path) EXECUTE FUNCTION update_paths();
SQL
run_sql "INSERT INTO nodes VALUES (1, 11, 'a')"
timeout_seconds=20 try_pgrekey reshard start --wait --key tenant_id --shards 1 --assume-colocated all || {
    is_refusal && accept_refusal
    report_fault "a started move" "$(grep -m 1 -o 'enclose the triggers.*' <<<"$result" || echo "${result: -400}")"
}
assert_pgrekey reshard cutover
assert_sql "the path" b "UPDATE nodes SET path = 'b' RETURNING path"
