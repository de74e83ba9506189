#!/usr/bin/env bash
# The owner of the trusted extension citext adds its own overload of to_jsonb to it. A move then binds another owner's view to that overload.
# Expected: the view keeps the built-in function. WITHOUT_TRIGGER=1 omits NULLIF.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

membership='ALTER EXTENSION citext ADD FUNCTION public.to_jsonb(int)'
argument='NULLIF(tenant_id, 0)'; [[ ! ${WITHOUT_TRIGGER:-} ]] || argument=tenant_id
start_server 0; start_server 1
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "CREATE ROLE analyst" "GRANT analyst TO mover" "GRANT CREATE ON SCHEMA public TO analyst" \
        "GRANT CREATE ON DATABASE shop TO analyst" "SET ROLE analyst" "CREATE EXTENSION citext"
done
attach_servers 0 <<SQL
CREATE TABLE notes (customer_id int, tenant_id int, PRIMARY KEY (customer_id, tenant_id));
CREATE VIEW documents AS SELECT to_jsonb($argument) AS document FROM notes;
INSERT INTO notes VALUES (1, 11);
SQL
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE analyst" \
        "CREATE FUNCTION public.to_jsonb(int) RETURNS jsonb STABLE RETURN to_jsonb('code of analyst run as ' || current_user)" "$membership"
done
assert_sql "the document before the move" 11 "SELECT document FROM documents"
run_move --target "${mover_dsns[1]}" "${attach_flags[@]}"
assert_sql "the document after the move" 11 "SELECT document FROM documents"
