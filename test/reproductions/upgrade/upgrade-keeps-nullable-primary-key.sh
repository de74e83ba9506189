#!/usr/bin/env bash
# Upgrades from commit 16df62f.
# Needs version 18. Trigger: the earlier release has taken a reference table's unique column as its primary key, although that column has
# NOT NULL ... NOT VALID and old NULLs. WITHOUT_TRIGGER=1 creates the cluster with the new program.
# Expected: a row with NULL can be updated, as in a new cluster. Actual: the other shard does not find its copy, and the update gets XX001.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
[[ ${WITHOUT_TRIGGER:-} ]] || use_first_release
start_server 0; start_server 1
attach_flags+=(--reference-table currencies)
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
    CREATE TABLE currencies (region integer NOT NULL, code text, rate integer, UNIQUE (region, code));
    INSERT INTO currencies VALUES (1, NULL, 1), (1, NULL, 2); ALTER TABLE currencies ADD NOT NULL code NOT VALID"
upgrade_cluster
assert_sql "the updated rate" 1 "UPDATE currencies SET code = 'EUR' WHERE rate = 1 RETURNING rate"
run_on_layout current "SELECT string_agg(concat(code, rate), ',' ORDER BY rate) FROM currencies"
assert_equal "the copies" EUR1,2 "$result"
