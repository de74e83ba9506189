#!/usr/bin/env bash
# Trigger: an earlier release ($PGREKEY_RELEASED) starts a move, and the operator upgrades before its first cut. A trigger sums the lines with
# invoice_id = NEW.id, and between cuts a client gives each invoice to another tenant. WITHOUT_TRIGGER=1 upgrades before the move.
# Promise: 0.4.0 fixes a trigger that "found deleted follower rows ... that its own query compared with NEW or OLD", and upgrades in a move.
# Expected: each total is 10. Actual: 110 if the two tenants are in different layouts, because only the start of a move installs that fix.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (id bigint NOT NULL, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int, PRIMARY KEY (id, customer_id, tenant_id));
CREATE TABLE lines (customer_id bigint, tenant_id bigint, invoice_id bigint, amount int, PRIMARY KEY (invoice_id, customer_id, tenant_id));
INSERT INTO invoices SELECT n, n, n FROM generate_series(1, 20) n;
INSERT INTO lines SELECT n, n, n, 100 FROM generate_series(1, 20) n;
CREATE FUNCTION set_total() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN SELECT sum(amount) INTO NEW.total FROM lines WHERE invoice_id = NEW.id; RETURN NEW; END';
CREATE TRIGGER set_total BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_total();
SQL
[[ ! ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
start_move --shards 1 --assume-colocated set_total
[[ ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
cut_over_at_once --percent 50
for id in {1..20}; do
    run_sql BEGIN "DELETE FROM lines WHERE tenant_id = $id" "DELETE FROM invoices WHERE tenant_id = $id" \
        "INSERT INTO lines VALUES ($id, $((id + 100)), $id, 10)" "INSERT INTO invoices VALUES ($id, $id, $((id + 100)))" COMMIT
done
assert_sql "sum of the totals" 200 "SELECT sum(total) FROM invoices"
