#!/usr/bin/env bash
# A trigger's query uses a partial index on an enum value. Between cuts, pgrekey repeats it without that term, and so scans the table for each row.
# Expected: an inserted row reads fewer than 100 rows. Actual: it reads the table twice.
# WITHOUT_TRIGGER=1 omits the cut of the unrelated tenant.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"

start_cluster --assume-colocated all <<'SQL'
CREATE TYPE task_status AS ENUM ('open', 'done');
CREATE TABLE tasks (customer_id int NOT NULL, tenant_id int NOT NULL, list_id int, position int, status task_status DEFAULT 'open',
    id bigserial PRIMARY KEY, read_count bigint);
CREATE INDEX ON tasks (list_id) WHERE status = 'open';
CREATE FUNCTION store_position() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    SELECT count(*) + 1 INTO NEW.position FROM tasks WHERE list_id = NEW.list_id AND status = 'open';
    NEW.read_count := pg_stat_get_xact_tuples_returned(TG_RELID) + pg_stat_get_xact_tuples_returned('tasks_pkey'::regclass)
        + pg_stat_get_xact_tuples_returned('tasks_list_id_idx'::regclass);
    RETURN NEW;
END $$;
CREATE TRIGGER store_position BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION store_position();
SQL
seq 100 10000 | sed 's/.*/1,2,&,done/' >"$work_directory/tasks.csv"
run_sql "\\copy tasks (customer_id, tenant_id, list_id, status) FROM '$work_directory/tasks.csv' CSV" "INSERT INTO tasks VALUES (1, 11, 8)"
start_move --shards=2 --assume-colocated all
[[ ${WITHOUT_TRIGGER:-} ]] || cut_over_at_once --tenant 11
run_on_layout current ANALYZE
run_sql "INSERT INTO tasks VALUES (1, 2, 7, 1, DEFAULT, 1000001), (1, 2, 7, 1, DEFAULT, 1000002)"
run_sql "SELECT max(read_count) - min(read_count) FROM tasks WHERE id > 1000000"
((result < 100)) || report_fault "fewer than 100 read rows for each inserted row" "$result"
