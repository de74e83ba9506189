#!/usr/bin/env bash
# A table has the usual BEFORE UPDATE trigger "NEW.updated_at := now()" and a timestamp(0) column. A transaction updates
# one row, and then inserts rows with its own values of updated_at, which fires no trigger of the application.
# Promise: sql.md: PostgreSQL's own answer; guarantees.md 1. Expected: every inserted row has the supplied value.
# Actual: the value that equals the start of the shard's transaction is silently replaced with the start of the client's transaction.
# WITHOUT_TRIGGER=1 omits the UPDATE.
. "$(dirname "$0")/../lib.sh"
update_sql="UPDATE events SET id = id WHERE customer_id = 1 AND id = 0"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || update_sql="SELECT 1"
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, id bigint, updated_at timestamptz(0), PRIMARY KEY (customer_id, id));
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION set_updated_at();
SQL
run_sql "INSERT INTO events VALUES (1, 0, NULL)"
start_epoch=$(date +%s) rows=''
for ((epoch = start_epoch; epoch < start_epoch + 30; epoch++)); do rows+="${rows:+, }(1, $epoch, '$(date -u -d "@$epoch" +%FT%TZ)')"; done
run_refusable_sql BEGIN "SELECT now()" "SELECT pg_sleep(1.5)" "$update_sql" "INSERT INTO events VALUES $rows" COMMIT
assert_sql "count of rows without the supplied value:" 0 "SELECT count(*) FROM events WHERE id > 0 AND updated_at <> to_timestamp(id)"
echo "as expected"
