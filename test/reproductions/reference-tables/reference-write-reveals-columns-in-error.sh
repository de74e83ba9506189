#!/usr/bin/env bash
# A role may read and update one column of a reference table, and has no privilege on its column api_key. It sets
# log_parameter_max_length_on_error, as any role may, and updates its column through the router.
# Expected: as on one PostgreSQL, no message has api_key. Actual: the other shards get the whole rows as a parameter in the client's
# own session. Their error has that parameter in its context, and the router relays it.
# WITHOUT_TRIGGER=1 omits the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --reference-table gateways <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY, gateway_id integer);
CREATE TABLE gateways (id integer PRIMARY KEY, api_key text);
ALTER TABLE orders ADD FOREIGN KEY (gateway_id) REFERENCES gateways;
INSERT INTO gateways VALUES (1, 'confidential-value-1'), (2, 'confidential-value-2');
INSERT INTO orders VALUES (1, 1), (2, 2);
CREATE ROLE support LOGIN PASSWORD '$verifier';
GRANT SELECT (id), UPDATE (id) ON gateways TO support;
SQL
dsn=$(format_role_dsn support "$dsn")
assert_sqlstate_or_refusal "SELECT api_key" 42501 "SELECT api_key FROM gateways"
max_length=0
has_trigger && max_length=-1
# The leader has no order of one of the two gateways, so that update fails on the other shard only.
for id in 1 2; do
    try_sql "SET log_parameter_max_length_on_error = $max_length" "UPDATE gateways SET id = id + 10 WHERE id = $id" || true
    if message=$(grep -m 1 confidential-value "$work_directory/stderr"); then report_fault "no value of the column api_key" "$message"; fi
done
