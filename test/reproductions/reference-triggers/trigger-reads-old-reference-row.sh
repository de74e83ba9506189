#!/usr/bin/env bash
# A client reads a reference row that another client keeps incrementing, and then inserts a row whose trigger reads it too.
# Expected: the trigger reads that value or a later one. Actual: it reads an earlier one on a shard whose part is still prepared.
# WITHOUT_TRIGGER=1 also reads the table in the INSERT itself, which then waits for the commit.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table rates <<'SQL'
CREATE TABLE rates (id int PRIMARY KEY, version bigint);
CREATE TABLE invoices (customer_id bigint NOT NULL, client_version bigint, trigger_version bigint);
CREATE FUNCTION set_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.trigger_version := (SELECT version FROM rates); RETURN NEW; END';
CREATE TRIGGER set_version BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_version();
SQL
run_sql "INSERT INTO rates VALUES (1, 0)"
dsn=$(get_cluster_status '.routers[0].dsn')
initial_version=NULL
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || initial_version="(SELECT version FROM rates)"
"$POSTGRES_BIN/pgbench" -n -T 15 -f - "$dsn" <<<'UPDATE rates SET version = version + 1' >/dev/null &
writer_pid=$!
"$POSTGRES_BIN/pgbench" -n -T 15 -c 4 -f - "$dsn" >/dev/null <<SQL || fail_setup "pgbench"
\\set customer random(1, 1000)
SELECT version FROM rates \\gset
INSERT INTO invoices VALUES (:customer, :version, $initial_version);
SQL
wait "$writer_pid" || fail_setup "pgbench"
assert_sql "count of stale versions" 0 "SELECT count(*) FROM invoices WHERE trigger_version < client_version"
echo "as expected"
