#!/usr/bin/env bash
# The schema hides other sessions from the application: REVOKE SELECT ON pg_stat_activity FROM PUBLIC.
# Promise: each move grants pgrekey_restricted what it lacks.
# Expected: the move finishes, or the plan refuses. Actual: the plan accepts it, the new shards get the REVOKE, and their
# appliers fail with "permission denied for view pg_stat_activity" without end.
# WITHOUT_TRIGGER=1 omits the REVOKE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
hardening=''
has_trigger && hardening='REVOKE SELECT ON pg_catalog.pg_stat_activity FROM PUBLIC;'
start_cluster <<<"$hardening CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));"
timeout_seconds=30 start_move
