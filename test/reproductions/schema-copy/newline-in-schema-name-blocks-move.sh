#!/usr/bin/env bash
# The name of a schema contains a newline. An ordinary role owns its table, and has no CREATE privilege on it.
# Expected: the move finishes, or the plan refuses. Actual: the plan accepts it, and the move stays in `preparing` with "permission
# denied for schema": the schema's name is read from pg_dump's header comment, which replaces a newline by a space.
# WITHOUT_TRIGGER=1 uses a space.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
schema='"sales eu"'
has_trigger && schema=$'"sales\neu"'
start_cluster <<SQL
CREATE SCHEMA $schema; CREATE ROLE seller;
CREATE TABLE $schema.orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
ALTER TABLE $schema.orders OWNER TO seller;
SQL
timeout_seconds=30 start_move
