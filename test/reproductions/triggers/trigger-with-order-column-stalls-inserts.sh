#!/usr/bin/env bash
# Trigger: a trigger compares both shard keys with NEW, after a column called "order".
# Expected: between cuts, the insert of one row takes milliseconds, as on 0.3.0. Actual: it parks the follower rows of all tenants, and takes many seconds.
# WITHOUT_TRIGGER=1 calls the column "rank".
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
column='"order"'; [[ ! ${WITHOUT_TRIGGER:-} ]] || column='"rank"'
start_cluster --shards 1 <<SQL
CREATE TABLE tasks (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, status text NOT NULL, $column int);
CREATE INDEX ON tasks (tenant_id, status);
INSERT INTO tasks (customer_id, tenant_id, status, $column) SELECT n % 5000, n % 5000, 'open', n / 5000 FROM generate_series(1, 50000) n;
CREATE FUNCTION shift_tasks() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    UPDATE tasks SET $column = $column + 1
    WHERE status = NEW.status AND $column >= NEW.$column AND customer_id = NEW.customer_id AND tenant_id = NEW.tenant_id;
    RETURN NEW; END \$\$;
CREATE TRIGGER shift_tasks BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION shift_tasks();
SQL
start_move --shards 1 --assume-colocated shift_tasks
assert_pgrekey reshard cutover --percent 50
timeout_seconds=10 assert_sql "within 10 s the inserted tenant_id" 7 \
    "INSERT INTO tasks (customer_id, tenant_id, status, $column) VALUES (7, 7, 'open', 3) RETURNING tenant_id"
