#!/usr/bin/env bash
# A trigger reads an account's last entry by an index. Between cuts, each inserted row also scans all entries of that account twice.
# Expected: an inserted row reads fewer than 100 rows. Actual: it reads the account twice.
# WITHOUT_TRIGGER=1 omits the cut of the unrelated tenant.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"

start_cluster --assume-colocated all <<'SQL'
CREATE TABLE entries (customer_id int NOT NULL, tenant_id int NOT NULL, account_id int, amount int, balance bigint,
    id bigserial PRIMARY KEY, read_count bigint);
CREATE INDEX ON entries (account_id, id);
CREATE FUNCTION store_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    SELECT balance INTO NEW.balance FROM entries WHERE account_id = NEW.account_id ORDER BY id DESC LIMIT 1;
    NEW.balance := coalesce(NEW.balance, 0) + NEW.amount;
    NEW.read_count := pg_stat_get_xact_tuples_returned(TG_RELID) + pg_stat_get_xact_tuples_returned('entries_pkey'::regclass)
        + pg_stat_get_xact_tuples_returned('entries_account_id_id_idx'::regclass);
    RETURN NEW;
END $$;
CREATE TRIGGER store_balance BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION store_balance();
SQL
seq 10000 | sed 's/.*/1,2,7,1/' >"$work_directory/entries.csv"
run_sql "\\copy entries (customer_id, tenant_id, account_id, amount) FROM '$work_directory/entries.csv' CSV" "INSERT INTO entries VALUES (1, 11, 8, 1)"
start_move --shards=2 --assume-colocated all
[[ ${WITHOUT_TRIGGER:-} ]] || cut_over_at_once --tenant 11
run_on_layout current ANALYZE
run_sql "INSERT INTO entries VALUES (1, 2, 7, 1, DEFAULT, 1000001), (1, 2, 7, 1, DEFAULT, 1000002)"
run_sql "SELECT max(read_count) - min(read_count) FROM entries WHERE id > 1000000"
((result < 100)) || report_fault "fewer than 100 read rows for each inserted row" "$result"
