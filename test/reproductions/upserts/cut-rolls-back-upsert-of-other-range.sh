#!/usr/bin/env bash
# An open transaction has inserted a new row of tenant 8 with ON CONFLICT DO NOTHING, as Rails' insert_all and Django's ignore_conflicts do.
# The operator cuts tenant 7, which is in another range. Promise: router.md "Cuts and failovers" (a cut waits for a transaction that has locked one of its ranges).
# Expected, as in release 0.2.0: the commit succeeds. Actual: the cut waits for 8 s, and then rolls the transaction back with 40001.
# WITHOUT_TRIGGER=1 omits ON CONFLICT. VARIANT=audit sends a plain INSERT into a table whose audit trigger has dynamic SQL.
. "$(dirname "$0")/../lib.sh"
audit_sql='' clause='ON CONFLICT DO NOTHING' flags=()
if [[ ${VARIANT:-} == audit ]]; then
    clause='' flags=(--assume-colocated all)
    audit_sql="CREATE TABLE history (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
    CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
        EXECUTE format('INSERT INTO %I (customer_id, tenant_id) VALUES (\$1, \$2)', TG_ARGV[0]) USING NEW.customer_id, NEW.tenant_id; RETURN NULL; END \$\$;
    CREATE TRIGGER record_history AFTER INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION record_history('history');"
fi
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || clause='' audit_sql='' flags=()
start_cluster --shards 1 "${flags[@]}" <<SQL
CREATE TABLE accounts (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO accounts (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 200) n;
$audit_sql
SQL
start_move --shards 1 "${flags[@]}" # Tenants 7 and 8 are in different ranges.
open_client holder "$dsn"
query_client holder "BEGIN; INSERT INTO accounts (customer_id, tenant_id) VALUES (8, 8) $clause"
assert_pgrekey reshard cutover --tenant 7
send_query holder COMMIT; read_result holder
assert_equal "result of COMMIT" success "${result:-success}"
echo "as expected"
