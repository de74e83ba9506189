#!/usr/bin/env bash
# Trigger: during a move, an UPDATE assigns its present value to a unique column of a referenced table. Triggers with UPDATE OF change only NEW.
# Expected: exactly the triggers of the assigned columns fire. Actual: the router omits the assignment, or assigns another column instead.
# WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (total int, customer_id bigint, tenant_id bigint, id bigint, number text, firings text DEFAULT '',
    PRIMARY KEY (tenant_id, id), UNIQUE (tenant_id, number));
CREATE TABLE invoice_lines (customer_id bigint, tenant_id bigint, invoice_id bigint, PRIMARY KEY (tenant_id, invoice_id),
    FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
INSERT INTO invoices VALUES (0, 1, 1, 1, 'A-1');
CREATE FUNCTION record_firing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.firings := NEW.firings || TG_NAME; RETURN NEW; END';
CREATE TRIGGER n BEFORE UPDATE OF number ON invoices FOR EACH ROW EXECUTE FUNCTION record_firing();
CREATE TRIGGER t BEFORE UPDATE OF total ON invoices FOR EACH ROW EXECUTE FUNCTION record_firing();
SQL
[[ ${WITHOUT_TRIGGER:-} ]] || start_move
assert_sql "firings" "nt ntn ntn" "UPDATE invoices SET "{"number = 'A-1', total = 1","number = 'A-1'","id = 1"}" WHERE customer_id = 1 RETURNING firings"
