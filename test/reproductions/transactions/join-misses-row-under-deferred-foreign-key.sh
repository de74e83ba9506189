#!/usr/bin/env bash
# Trigger: a transaction violates a deferred foreign key for a moment, and joins along a part of it meanwhile.
# Expected: the join has 1 row. Actual: none, because it runs on each shard alone. WITHOUT_TRIGGER=1 keeps the foreign key.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, UNIQUE (customer_id, id));
CREATE TABLE payments (customer_id bigint NOT NULL, invoice_id bigint NOT NULL,
    FOREIGN KEY (customer_id, invoice_id) REFERENCES invoices (customer_id, id) DEFERRABLE INITIALLY DEFERRED);
INSERT INTO invoices (customer_id) VALUES (1);
SQL
payer=2; [[ ! ${WITHOUT_TRIGGER:-} ]] || payer=1
assert_sql_or_refusal "count of the join" 1 BEGIN "INSERT INTO payments VALUES ($payer, 1)" \
    "SELECT count(*) FROM payments JOIN invoices ON invoices.id = payments.invoice_id" ROLLBACK
