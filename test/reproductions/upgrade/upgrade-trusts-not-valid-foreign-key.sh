#!/usr/bin/env bash
# Trigger: a cluster of release 0.1.0 has a NOT VALID foreign key that includes the shard key, and an old row that violates it.
# It is upgraded. No flag is needed. The control creates the same cluster with the new program.
# Promise: a router returns an answer that one server could give, or an error.
# Expected: the join has 2 rows. Actual: 1, because the upgrade does not record that the foreign key is not validated.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
[[ ${WITHOUT_TRIGGER:-} ]] || use_first_release
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, UNIQUE (customer_id, id));
CREATE TABLE payments (customer_id bigint NOT NULL, invoice_id bigint NOT NULL, PRIMARY KEY (customer_id, invoice_id));
INSERT INTO invoices (customer_id) VALUES (1);
INSERT INTO payments VALUES (1, 1), (2, 1); -- Customer 2 has paid an invoice of customer 1.
ALTER TABLE payments ADD FOREIGN KEY (customer_id, invoice_id) REFERENCES invoices (customer_id, id) NOT VALID;
SQL
upgrade_cluster
assert_sql_or_refusal "count of the join" 2 "SELECT count(*) FROM payments JOIN invoices ON invoices.id = payments.invoice_id"
