#!/usr/bin/env bash
# One client sends a chain of 60,000 UNION ALL, whose last column has the legal alias "as". The statement has 1.9 MB.
# Promise: 54001 beyond a depth of 2,000.
# Expected: 54001, as PostgreSQL and the same chain with another alias get, and another client's transaction continues.
# Actual: the router overflows its C stack and exits, which ends every session.
# WITHOUT_TRIGGER=1 uses the alias "asn".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<<'CREATE TABLE orders (customer_id bigint PRIMARY KEY);'
router_pid=$(get_cluster_status '.routers[0].pid')
prlimit --pid "$router_pid" --as=8000000000 --core=0
alias_name=asn
has_trigger && alias_name=as
awk -v name=$alias_name 'BEGIN { for (i = 0; i < 60000; i++) printf "SELECT 1, 2 AS %s UNION ALL ", name; print "SELECT 1, 2;" }' >"$work_directory/chain.sql"
open_client bystander "$dsn"
query_client bystander "BEGIN; INSERT INTO orders VALUES (1)"
timeout 60 "${psql_command[@]}" "$dsn" -f "$work_directory/chain.sql" &>"$work_directory/chain.out" || true
answer=$(head -c 200 "$work_directory/chain.out" | sed 's/^psql:[^ ]* //')
sleep 0.5
kill -0 "$router_pid" 2>/dev/null || report_fault "SQLSTATE 54001 and a running router" "a router that has exited, and: $answer"
[[ $answer == *54001* ]] || report_fault "SQLSTATE 54001" "${answer:-no answer within 60 s}"
query_client bystander COMMIT
