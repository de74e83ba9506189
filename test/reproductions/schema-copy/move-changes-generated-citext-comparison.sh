#!/usr/bin/env bash
# A generated column has CASE on a citext column. The new shards compare it as text, and so store another value.
# WITHOUT_TRIGGER=1 writes the comparison with =.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

comparison="code WHEN 'vip'"; [[ ! ${WITHOUT_TRIGGER:-} ]] || comparison="WHEN code = 'vip'"
start_cluster --shards 2 <<SQL
CREATE EXTENSION citext;
CREATE TABLE orders (customer_id int NOT NULL, tenant_id int NOT NULL, code citext, id bigserial PRIMARY KEY,
    discount int GENERATED ALWAYS AS (CASE $comparison THEN 20 ELSE 0 END) STORED);
SQL
assert_sql "the discount before the move" 20 BEGIN "INSERT INTO orders VALUES (1, 11, 'VIP') RETURNING discount" ROLLBACK
run_move --shards=2
assert_sql "the discount after the move" 20 "INSERT INTO orders VALUES (1, 11, 'VIP') RETURNING discount"
