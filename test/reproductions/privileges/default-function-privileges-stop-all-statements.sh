#!/usr/bin/env bash
# The schema file has the hardening step of PostgreSQL's manual: ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC.
# Expected: the application reads and writes, or `cluster up` refuses the file. Actual: `cluster up` succeeds, the default
# applies to the fence's functions, and every statement on a sharded table fails with 42501.
# WITHOUT_TRIGGER=1 omits that statement.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
hardening=''
has_trigger && hardening='ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;'
start_cluster <<<"$hardening CREATE TABLE orders (customer_id bigint PRIMARY KEY, tenant_id bigint);"
assert_sql "row count" 1 "INSERT INTO orders VALUES (1, 1)" "SELECT count(*) FROM orders"
