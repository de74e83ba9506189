#!/usr/bin/env bash
# Between cuts, a one-row INSERT parks the live follower rows that an unused branch of its trigger would find, in quadratic time.
# Each post and each photo belongs to one tenant, so the trigger satisfies --assume-colocated.
# WITHOUT_TRIGGER=1 gives the photo an ID that no post has.
# Checks a time limit.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"

start_cluster --assume-colocated count_comments <<'SQL'
CREATE TABLE comments (customer_id int NOT NULL, tenant_id int NOT NULL, id bigserial PRIMARY KEY, kind text, target_id int, position bigint);
CREATE INDEX ON comments (kind, target_id);
CREATE FUNCTION count_comments() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.kind = 'post' THEN
        SELECT count(*) + 1 INTO NEW.position FROM comments WHERE kind = 'post' AND target_id = NEW.target_id;
    ELSE
        SELECT count(*) + 1 INTO NEW.position FROM comments WHERE kind = 'photo' AND target_id = NEW.target_id;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER count_comments BEFORE INSERT ON comments FOR EACH ROW WHEN (NEW.position IS NULL) EXECUTE FUNCTION count_comments();
SQL
photo_id=7
[[ -z ${WITHOUT_TRIGGER:-} ]] || photo_id=8
run_sql "INSERT INTO comments (customer_id, tenant_id, kind, target_id, position) SELECT 1, 11, 'photo', $photo_id, generate_series(1, 20000)"
start_move --shards=2 --assume-colocated count_comments
cut_over_at_once --tenant 11
timeout_seconds=15 assert_sql "within 15 s the position" 1 \
    "INSERT INTO comments (customer_id, tenant_id, kind, target_id) VALUES (1, 2, 'post', 7) RETURNING position"
timeout_seconds=15 assert_sql "with one snapshot the position" 2 "BEGIN ISOLATION LEVEL REPEATABLE READ" \
    "INSERT INTO comments (customer_id, tenant_id, kind, target_id) VALUES (1, 2, 'post', 9)" \
    "INSERT INTO comments (customer_id, tenant_id, kind, target_id) VALUES (1, 2, 'post', 7) RETURNING position" COMMIT
