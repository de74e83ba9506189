#!/usr/bin/env bash
# A migration's transaction writes, checks with asyncpg's fetchrow that no row is invalid, and then runs ALTER TABLE.
# Expected: success. Actual: 55006, because the router has left the finished portal of fetchrow open on the shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint, balance integer, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1, 10), (1, 2, 20)"
run_python_client alter_table_after_fetchrow "$dsn"
[[ $result == 0A000 ]] || assert_equal "ALTER TABLE to end with" success "$result"
