#!/usr/bin/env bash
# Trigger: release 0.1.0 has attached a shard. After the upgrade, a migration widens a serial column and its sequence to bigint, as `plan`
# recommends, and the shard is detached. The control attaches with the new program.
# Promise: `cluster detach` restores the schema and the sequences' scheme.
# Expected: the sequence has the MAXVALUE of bigint, as in PostgreSQL. Actual: it ends at 2147483647, where inserts fail.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
[[ ${WITHOUT_TRIGGER:-} ]] || use_first_release
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (id serial PRIMARY KEY, customer_id bigint NOT NULL)"
upgrade_cluster
run_refusable_sql "ALTER TABLE invoices ALTER id TYPE bigint; ALTER SEQUENCE invoices_id_seq AS bigint"
assert_pgrekey cluster detach --yes
dsn=${admin_dsns[0]} assert_sql MAXVALUE 9223372036854775807 "SELECT max_value FROM pg_sequences WHERE sequencename = 'invoices_id_seq'"
