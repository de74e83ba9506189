#!/usr/bin/env bash
# A statement starts with a comment, and has commit_sha after another. If that is taken for a COMMIT, its trigger counts deleted rows.
# WITHOUT_TRIGGER=1 omits the first comment.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"

start_cluster --assume-colocated all <<'SQL'
CREATE TABLE builds (customer_id int NOT NULL, tenant_id int NOT NULL, project_id int, commit_sha text, number int, id bigserial PRIMARY KEY);
CREATE FUNCTION store_number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.number IS NULL THEN SELECT count(*) + 1 INTO NEW.number FROM builds WHERE project_id = NEW.project_id; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER store_number BEFORE INSERT ON builds FOR EACH ROW EXECUTE FUNCTION store_number();
SQL
run_sql "INSERT INTO builds VALUES (1, 11, 7), (1, 11, 7)"
start_move --shards=2 --assume-colocated all
cut_over_at_once --tenant 11
prefix='/* app */ '; [[ ! ${WITHOUT_TRIGGER:-} ]] || prefix=''
assert_sql "the build number" 1 BEGIN "DELETE FROM builds WHERE tenant_id = 11" \
    "${prefix}INSERT INTO builds (customer_id, tenant_id, project_id, /* from Git */ commit_sha) VALUES (1, 2, 7, 'abc') RETURNING number" COMMIT
