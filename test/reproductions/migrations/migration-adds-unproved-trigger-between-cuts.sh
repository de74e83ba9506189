#!/usr/bin/env bash
# Trigger: during a move, migrations add and correct a trigger that reads rows without comparing the new key.
# Expected: between cuts that migration is refused. Otherwise the move then cuts all ranges at once, until the trigger is corrected.
# Actual: the trigger is created between cuts, where it reads follower rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
format_function() { # CONDITION
    echo "CREATE OR REPLACE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN SELECT count(*) + 1 INTO NEW.number FROM invoices WHERE $1; RETURN NEW; END'"
}
unproved_function=$(format_function "customer_id = NEW.customer_id") proved_function=$(format_function "tenant_id = NEW.tenant_id")
start_cluster --shards 1 --assume-colocated all <<SQL
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, number int);
INSERT INTO invoices (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 20) n;
$unproved_function;
CREATE TRIGGER set_number BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_number();
SQL
run_pgrekey reshard plan --shards 1 --key tenant_id --assume-colocated all
[[ $result == *'cuts all ranges at once'*set_number* ]] || report_fault "a plan that names the trigger" "$result"
start_move --shards 1 --assume-colocated all
assert_equal "a reason that names the trigger" true "$(get_move_status '.single_cut_reasons[0] | contains("set_number")')"

run_sql "$proved_function"
assert_equal single_cut_reasons null "$(get_move_status .single_cut_reasons)"
assert_pgrekey reshard cutover --percent 50
for statement in "$unproved_function" "ALTER TABLE invoices ENABLE ROW LEVEL SECURITY; CREATE POLICY numbered ON invoices USING (1 / number > 0)"; do
    try_sql "$statement" && result=success
    [[ $result == 'ERROR 0A000'*'only some ranges of the move are cut over'* ]] || report_fault "the refusal of ${statement:0:60}" "$result"
done

assert_pgrekey reshard rollback
run_sql "$unproved_function"
cut_over_at_once --percent 50
assert_pgrekey reshard abort
assert_sql "the invoice count" 20 "SELECT count(*) FROM invoices"
