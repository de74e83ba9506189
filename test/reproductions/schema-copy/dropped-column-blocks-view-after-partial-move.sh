#!/usr/bin/env bash
# Trigger: a view has `varchar_column IN (...)`, and a later migration adds a column that it does not use. After a partial move, another
# migration drops that column. Only the copy's record lists it, so only the copy deparses the view again, and it never adopts the SQL.
# Expected: the view works. Actual: each read of it on both shards gets 40001, for good. WITHOUT_TRIGGER=1 creates the column with its table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
timeout_seconds=120 initial_column=', note text'
if has_trigger; then initial_column=''; fi
start_cluster --shards 1 <<SQL
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, status varchar(20)$initial_column);
CREATE VIEW open_invoices AS SELECT customer_id FROM invoices WHERE status IN ('open', 'overdue');
INSERT INTO invoices SELECT generate_series(1, 40), 'open';
SQL
run_sql "ALTER TABLE invoices ADD COLUMN IF NOT EXISTS note text"
run_pgrekey reshard run --add-shards 1
run_pgrekey reshard retire --yes
assert_sql "the count after the move" 40 "SELECT count(*) FROM open_invoices"
run_sql "ALTER TABLE invoices DROP COLUMN note"
sleep 12 # The leader aligns the records every 10 s.
assert_sql "the count after the migration" 40 "SELECT count(*) FROM open_invoices"
