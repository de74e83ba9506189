#!/usr/bin/env bash
# A DELETE of a reference row cascades to rows on two shards, whose audit trigger stores current_timestamp and statement_timestamp(), as the PostgreSQL wiki's does.
# Promise: sql.md "The current time" (statement_timestamp() has one value in a statement). Expected: one value of each. Actual: two statement times.
# WITHOUT_TRIGGER=1 deletes the sharded rows directly.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table plans <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY);
CREATE TABLE subscriptions (customer_id bigint PRIMARY KEY, plan_id int REFERENCES plans ON DELETE CASCADE);
CREATE TABLE history (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, transaction_time timestamptz, statement_time timestamptz);
INSERT INTO plans VALUES (1);
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO history (customer_id, transaction_time, statement_time) VALUES (OLD.customer_id, current_timestamp, statement_timestamp());
    RETURN NULL;
END $$;
CREATE TRIGGER record_history AFTER DELETE ON subscriptions FOR EACH ROW EXECUTE FUNCTION record_history();
SQL
run_sql "INSERT INTO subscriptions VALUES (1, 1), (2, 1)"
if [[ ${WITHOUT_TRIGGER:-} == 1 ]]; then run_sql "DELETE FROM subscriptions"; else run_refusable_sql "DELETE FROM plans"; fi
assert_sql "numbers of transaction and statement times" "1|1" "SELECT count(DISTINCT transaction_time), count(DISTINCT statement_time) FROM history"
echo "as expected"
