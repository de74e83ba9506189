#!/usr/bin/env bash
# Trigger: a reference table has the name of a type in pg_catalog, such as line, point, path, box, money or date.
# Expected: writes succeed. Actual: 42809, because the copies cast each row to the unqualified name. WITHOUT_TRIGGER=1 uses another name.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
table=line${WITHOUT_TRIGGER:+s}
start_cluster --reference-table "$table" <<SQL
CREATE TABLE $table (id int PRIMARY KEY, rate int);
CREATE TABLE invoices (customer_id bigint, tenant_id bigint);
SQL
assert_sql "the rate" 2 "INSERT INTO $table VALUES (1, 1)" "UPDATE $table SET rate = 2 RETURNING rate"
