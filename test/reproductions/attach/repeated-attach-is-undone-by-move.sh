#!/usr/bin/env bash
# During a move from an attached shard to managed ones, the operator changes the password of role web, removes role former from the list,
# and runs `cluster attach` again, as docs/attach.md says. The command succeeds, and the router refuses both old logins.
# Expected: that stays so after the move, and the new password works, or `attach` refuses. Actual: the new shards keep the first
# passwords. After the cutover the application fails, unless the router has kept connections. After `retire` both
# old logins work again, and the application's present password is refused.
# WITHOUT_TRIGGER=1 repeats the attach before the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
export FORMER_PASSWORD=former
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE ROLE former LOGIN PASSWORD 'former' IN ROLE web ROLE mover" # The first cut must be able to deny its direct login.
attach_flags+=(--role former=FORMER_PASSWORD)
attach_servers 0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n % 4 FROM generate_series(1, 400) AS n;
SQL
router_address=$(get_cluster_status '.routers[0].address')
list_accepted_logins() {
    local login accepted=()
    for login in web:web web:rotated former:former; do
        if dsn=postgres://$login@$router_address/shop timeout_seconds=15 try_sql "SELECT count(*) FROM invoices"; then accepted+=("$login"); fi
    done
    echo "${accepted[*]:-none}"
}
repeat_attach() {
    dsn=${admin_dsns[0]} run_sql "ALTER ROLE web PASSWORD 'rotated'"
    WEB_PASSWORD=rotated run_refusable_pgrekey cluster attach --key customer_id --function modulo --role web=WEB_PASSWORD \
        --allow-asynchronous-failover --shard "${mover_dsns[0]}"
    sleep 3
    assert_equal "accepted logins after the second attach" web:rotated "$(list_accepted_logins)"
}
has_trigger || repeat_attach
start_move
if has_trigger; then repeat_attach; fi
assert_pgrekey reshard cutover
after_cutover=$(list_accepted_logins)
assert_pgrekey reshard retire --yes
sleep 3
assert_equal "accepted logins after cutover and after retire" "web:rotated / web:rotated" "$after_cutover / $(list_accepted_logins)"
