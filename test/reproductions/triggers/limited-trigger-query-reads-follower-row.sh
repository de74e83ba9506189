#!/usr/bin/env bash
# Trigger: triggers read a device's rows by ORDER BY with LIMIT, max, EXISTS and enum labels. Between cuts, devices pass from tenant 11 to 2.
# Expected: no result depends on a deleted row of tenant 11, also behind an owned row, and an unknown label in an unused branch fails no write.
# Actual without the enclosing triggers: the results include the follower rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TYPE credit_status AS ENUM ('open', 'done');
CREATE TABLE credits (customer_id int NOT NULL, tenant_id int NOT NULL, device_id int, amount int, status credit_status DEFAULT 'open', id bigserial PRIMARY KEY);
INSERT INTO credits SELECT 1, 11, device_id, 100 FROM generate_series(1, 5) device_id;
CREATE TABLE reports (customer_id int NOT NULL, tenant_id int NOT NULL, id bigserial PRIMARY KEY, result int,
    ordered_id int, maximum_id int, existing_id int, open_id int, second_id int);
CREATE FUNCTION store_result() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.result := coalesce((SELECT amount FROM credits WHERE device_id = NEW.ordered_id ORDER BY amount DESC LIMIT 1),
        (SELECT max(amount) FROM credits WHERE device_id = NEW.maximum_id),
        (SELECT sum(amount) FROM credits WHERE device_id = NEW.open_id AND status = 'open' AND status <> 'done'),
        (ARRAY(SELECT amount FROM credits WHERE device_id = NEW.second_id ORDER BY amount LIMIT 2))[2],
        (EXISTS (SELECT 1 FROM credits WHERE device_id = NEW.existing_id))::int);
    IF NEW.result < 0 THEN PERFORM FROM credits WHERE device_id = NEW.open_id AND status = 'unknown'; END IF;
    RETURN NEW; END $$;
CREATE TRIGGER store_result BEFORE INSERT ON reports FOR EACH ROW EXECUTE FUNCTION store_result();
SQL
start_move --shards 1 --assume-colocated all
cut_over_at_once --tenant 11
assert_report() { # COLUMN DEVICE_ID NEW_AMOUNT EXPECTED
    assert_sql "the result for $1" "$4" BEGIN "DELETE FROM credits WHERE tenant_id = 11 AND device_id = $2" \
        ${3:+"INSERT INTO credits VALUES (1, 2, $2, $3)"} "INSERT INTO reports (customer_id, tenant_id, $1) VALUES (1, 2, $2) RETURNING result" COMMIT
}
assert_report ordered_id 1 10 10
assert_report maximum_id 2 NULL 0
assert_report existing_id 3 "" 0
assert_report open_id 4 10 10
assert_report second_id 5 10 0
assert_pgrekey reshard cutover
assert_sql "the row count" 4 "SELECT count(*) FROM credits"
