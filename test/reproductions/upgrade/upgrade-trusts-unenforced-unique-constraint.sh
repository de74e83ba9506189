#!/usr/bin/env bash
# Trigger: release 0.1.0 has accepted a unique constraint without the shard key, with no flag and no warning, and two shards have the
# same value. The cluster is then upgraded. Nobody has passed --assume-unique.
# Promise: a router returns an answer that one server could give, or an error.
# Expected: the query for duplicates counts 1, or is refused as by 0.1.0; or the upgrade is refused.
# Actual: 0. The new routers take the constraint as proof that equal values are on one shard, and group and join on each shard alone.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
constraint=UNIQUE; [[ ! ${WITHOUT_TRIGGER:-} ]] || constraint=''
use_first_release
start_cluster <<<"CREATE TABLE users (customer_id bigint PRIMARY KEY, email text NOT NULL $constraint)"
run_sql "INSERT INTO users VALUES (1, 'ann@example.com'), (2, 'ann@example.com')"
try_upgrade || { is_refusal && accept_refusal; fail_setup "cluster up after the upgrade: $result"; }
assert_sql_or_refusal "count of duplicate addresses" 1 "SELECT count(*) FROM (SELECT email FROM users GROUP BY email HAVING count(*) > 1) AS duplicates"
assert_sql_or_refusal "count of the self-join" 4 "SELECT count(*) FROM users AS first_user JOIN users AS second_user USING (email)"
