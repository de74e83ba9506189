#!/usr/bin/env bash
# Upgrades from commit 16df62f.
# Promise: a write is refused if it runs code from direct DDL that uses the rows of other shards.
# Trigger: the earlier release refuses the inserts into orders, whose trigger was created without a router. WITHOUT_TRIGGER=1 omits the upgrade.
# Expected: the trigger counts the rows of both shards, or the insert is still refused. The accepted trigger of tickets keeps working.
# Actual: the upgrade accepts all present code, and the trigger stores the count of one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
[[ ${WITHOUT_TRIGGER:-} ]] || use_first_release
start_cluster --assume-colocated all <<'SQL'
CREATE TABLE orders (customer_id bigint PRIMARY KEY, number bigint);
CREATE TABLE tickets (LIKE orders INCLUDING ALL);
CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SELECT count(*) + 1 INTO NEW.number FROM orders; RETURN NEW; END';
CREATE TRIGGER number_ticket BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION set_number();
SQL
run_sql "INSERT INTO orders VALUES (1, 1)"
run_on_layout current "CREATE TRIGGER number_order BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_number()"
[[ ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
assert_sql "the ticket's number" 2 "INSERT INTO tickets VALUES (1) RETURNING number"
assert_sql_or_refusal "the order's number" 2 "INSERT INTO orders VALUES (2) RETURNING number"
