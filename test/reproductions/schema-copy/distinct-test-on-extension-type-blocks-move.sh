#!/usr/bin/env bash
# plan accepts a trigger with WHEN (NEW.path IS DISTINCT FROM OLD.path) on an ltree column. The move then stays blocked.
# WITHOUT_TRIGGER=1 compares with <>.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

comparison='IS DISTINCT FROM'; [[ ! ${WITHOUT_TRIGGER:-} ]] || comparison='<>'
start_cluster --shards 2 <<SQL
CREATE EXTENSION ltree;
CREATE TABLE nodes (customer_id int NOT NULL, tenant_id int NOT NULL, path ltree, version int DEFAULT 0, id bigserial PRIMARY KEY);
CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := OLD.version + 1; RETURN NEW; END';
CREATE TRIGGER increment_version BEFORE UPDATE ON nodes FOR EACH ROW WHEN (NEW.path $comparison OLD.path) EXECUTE FUNCTION increment_version();
SQL
run_sql "INSERT INTO nodes VALUES (1, 11, 'a')"
run_move --shards=2
