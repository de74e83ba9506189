#!/usr/bin/env bash
# A trigger has WHEN (NEW.kind IS NOT DISTINCT FROM 'paid') on a citext column. Its enclosing trigger compares text, and does not fire.
# Expected: the total omits a row that the transaction has deleted in the other layout. WITHOUT_TRIGGER=1 compares with =.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"

comparison='IS NOT DISTINCT FROM'; [[ ! ${WITHOUT_TRIGGER:-} ]] || comparison='='
start_cluster --shards 1 --assume-colocated all <<SQL
CREATE EXTENSION citext;
CREATE TABLE credits (customer_id int NOT NULL, tenant_id int NOT NULL, device_id int, amount int, kind citext, total int, id bigserial PRIMARY KEY);
INSERT INTO credits VALUES (1, 11, 1, 100);
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    NEW.total := NEW.amount + (SELECT coalesce(sum(amount), 0) FROM credits WHERE device_id = NEW.device_id); RETURN NEW; END';
CREATE TRIGGER store_total BEFORE INSERT ON credits FOR EACH ROW WHEN (NEW.kind $comparison 'paid') EXECUTE FUNCTION store_total();
SQL
start_move --shards 1 --assume-colocated all
cut_over_at_once --tenant 11
assert_sql "the total" 10 BEGIN "DELETE FROM credits WHERE tenant_id = 11" "INSERT INTO credits VALUES (1, 2, 1, 10, 'Paid') RETURNING total" COMMIT
