#!/usr/bin/env bash
# A role of an attached shard has the comment 'read access GRANTED BY the security team'. The operator moves to managed shards.
# Expected: the move finishes. Actual: a regular expression for memberships removes the rest of the comment with its closing quote, and
# the move stays in `preparing` with a syntax error.
# WITHOUT_TRIGGER=1 writes "granted by" in lower case.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
words='granted by'
has_trigger && words='GRANTED BY'
start_server 0
dsn=${admin_dsns[0]} run_sql "COMMENT ON ROLE web IS 'read access $words the security team'"
attach_servers 0 <<<'CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));'
timeout_seconds=30 start_move
