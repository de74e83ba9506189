#!/usr/bin/env bash
# Trigger: a router with router credentials has run for 10 s without a client, as a spare does. All controllers stop, and the application then connects.
# Expected: the login and a read succeed. Actual: the router reads a verifier only at a role's first login and only through a controller,
# so the login fails after 10 s. WITHOUT_TRIGGER=1 logs in once before the controllers stop.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment --replicas 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES (1)"
run_pgrekey cluster credentials --for-router "${PGREKEY_CONFIG%.yaml}-credentials.yaml" --output "$work_directory/router-credentials.yaml"
sed "s|^credentials_file: .*|credentials_file: $work_directory/router-credentials.yaml|" "$PGREKEY_CONFIG" >"$work_directory/router.yaml"
stop_nodes router0
PGREKEY_CONFIG=$work_directory/router.yaml start_node router0
sleep 10
has_trigger || run_sql "SELECT count(*) FROM invoices"
stop_nodes controller0 controller1 controller2
sleep 3
assert_sql "the row count" 1 "SELECT count(*) FROM invoices"
