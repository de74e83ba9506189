#!/usr/bin/env bash
# Trigger: a trigger with WHEN sums a device's rows with "amount > 0", which the owner's query omits. Between cuts, devices pass from tenant 11 to 2.
# Expected: no total includes an updated or deleted row of tenant 11, its live rows fail no write, and a deferred trigger counts no deleted row.
# Actual: a commit failed although WHEN was false, and the total included an updated row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE credits (customer_id int NOT NULL, tenant_id int NOT NULL, device_id int, amount int, total int, id bigserial PRIMARY KEY);
INSERT INTO credits SELECT 1, 11, device_id, n % 2 FROM generate_series(1, 4) device_id, generate_series(1, 3000) n;
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    SELECT NEW.amount + coalesce(sum(amount), 0) INTO NEW.total FROM credits WHERE device_id = NEW.device_id AND amount > 0;
    RETURN NEW; END $$;
CREATE TRIGGER store_total BEFORE INSERT ON credits FOR EACH ROW WHEN (NEW.total IS NULL) EXECUTE FUNCTION store_total();
CREATE TABLE devices (customer_id int NOT NULL, tenant_id int NOT NULL, id int, credit_count int, PRIMARY KEY (id, customer_id, tenant_id));
CREATE FUNCTION count_credits() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN SELECT count(*) INTO NEW.credit_count FROM credits WHERE device_id = NEW.id; RETURN NEW; END';
CREATE TRIGGER count_credits BEFORE UPDATE ON devices FOR EACH ROW WHEN (NEW.credit_count IS NULL) EXECUTE FUNCTION count_credits();
CREATE FUNCTION update_device() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE devices SET credit_count = NEW.credit_count WHERE id = NEW.id AND tenant_id = NEW.tenant_id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER update_device AFTER INSERT ON devices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION update_device();
SQL
start_move --shards 1 --assume-colocated all
cut_over_at_once --tenant 11
assert_sql "the supplied count" 0 "INSERT INTO devices VALUES (1, 2, 3, 0) RETURNING credit_count"
assert_sql "the total after an update" 10 BEGIN "UPDATE credits SET amount = 0 WHERE tenant_id = 11 AND device_id = 1" \
    "INSERT INTO credits VALUES (1, 2, 1, 10) RETURNING total" COMMIT
assert_sql "the total after a partial delete" 10 BEGIN "DELETE FROM credits WHERE tenant_id = 11 AND device_id = 2 AND amount > 0" \
    "INSERT INTO credits VALUES (1, 2, 2, 10) RETURNING total" COMMIT
assert_sql "the deferred count" 0 BEGIN "DELETE FROM credits WHERE tenant_id = 11 AND device_id = 4" "INSERT INTO devices VALUES (1, 2, 4)" COMMIT \
    "SELECT credit_count FROM devices WHERE id = 4"
assert_sql "the row count" 7502 "SELECT count(*) FROM credits"
