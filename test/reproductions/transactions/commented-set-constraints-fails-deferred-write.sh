#!/usr/bin/env bash
# Between cuts, SET CONSTRAINTS after a comment or whitespace always gets 40001 if an unused trigger branch would find a live follower row.
# WITHOUT_TRIGGER=1 omits the comment.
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
CREATE TABLE reviews (customer_id int NOT NULL, tenant_id int NOT NULL, id bigserial PRIMARY KEY, post_id int);
CREATE FUNCTION add_comment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO comments (customer_id, tenant_id, kind, target_id) VALUES (NEW.customer_id, NEW.tenant_id, 'post', NEW.post_id);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER add_comment AFTER INSERT ON reviews INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_comment();
SQL
photo_id=7
run_sql "INSERT INTO comments (customer_id, tenant_id, kind, target_id) VALUES (1, 11, 'photo', $photo_id)"
start_move --shards=2 --assume-colocated count_comments
cut_over_at_once --tenant 11
insert_review="INSERT INTO reviews (customer_id, tenant_id, post_id) VALUES (1, 2, 7)"
prefix='/* app */ '; [[ ! ${WITHOUT_TRIGGER:-} ]] || prefix=''
wait_until 5 try_sql BEGIN "$insert_review" "${prefix}SET CONSTRAINTS ALL IMMEDIATE" COMMIT || report_fault "a successful retry within 5 s" "$result"
