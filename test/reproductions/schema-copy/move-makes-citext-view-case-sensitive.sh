#!/usr/bin/env bash
# A view joins two citext columns with USING. On the new shards it compares them as text, and so omits rows.
# WITHOUT_TRIGGER=1 joins with ON.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition='USING (customer_id, tenant_id, email)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || condition='ON users.customer_id = orders.customer_id AND users.tenant_id = orders.tenant_id AND users.email = orders.email'
start_cluster --shards 2 <<SQL
CREATE EXTENSION citext;
CREATE TABLE users (customer_id int, tenant_id int, email citext, PRIMARY KEY (customer_id, tenant_id, email));
CREATE TABLE orders (customer_id int NOT NULL, tenant_id int NOT NULL, email citext, id bigserial PRIMARY KEY);
CREATE VIEW user_orders AS SELECT orders.customer_id, orders.tenant_id, orders.id FROM users JOIN orders $condition;
SQL
run_sql "INSERT INTO users VALUES (1, 11, 'ann@example.com')" "INSERT INTO orders VALUES (1, 11, 'ann@example.com'), (1, 11, 'Ann@Example.com')"
query="SELECT count(*) FROM user_orders WHERE customer_id = 1 AND tenant_id = 11"
assert_sql "the order count before the move" 2 "$query"
run_move --shards=2
assert_sql "the order count after the move" 2 "$query"
