#!/usr/bin/env bash
# The database of an attached shard is called "shop=eu".
# Expected: the move finishes, or `attach` or the plan refuses. Actual: both accept it, and the move stays in `preparing`:
# pg_dumpall gets the name as --database, and libpq parses a name with an equals sign as a connection string.
# WITHOUT_TRIGGER=1 calls it "shop-eu".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
name=shop-eu
has_trigger && name=shop=eu
start_server 0
dsn=${admin_dsns[0]%shop} run_sql "ALTER DATABASE shop RENAME TO \"$name\""
admin_dsns[0]=${admin_dsns[0]/shop/${name/=/%3D}} mover_dsns[0]=${mover_dsns[0]/shop/${name/=/%3D}}
attach_servers 0 <<<'CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));'
timeout_seconds=30 start_move
