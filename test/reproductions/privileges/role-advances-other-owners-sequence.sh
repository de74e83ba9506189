#!/usr/bin/env bash
# Trigger: role clerk has no privilege on table invoices or its sequence. In its own schema it creates a table whose default names that
# sequence, which PostgreSQL allows, and inserts a row with a supplied id. The control's table has a sequence of its own.
# Promise: a router returns an answer that one server could give, where only a role with UPDATE on a sequence can advance it at will.
# Expected: the application's next invoice gets a small id. Actual: it gets an id above 2,000,000,000, near the end of an integer.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<EOF
CREATE ROLE clerk LOGIN PASSWORD '$verifier';
CREATE SCHEMA clerk AUTHORIZATION clerk;
CREATE TABLE invoices (id serial PRIMARY KEY, customer_id bigint NOT NULL);
EOF
clerk_dsn=$(format_role_dsn clerk "$dsn")
! dsn=$clerk_dsn try_sql "SELECT nextval('invoices_id_seq')" || fail_setup "clerk can use the sequence"
column_definition=serial; ! has_trigger || column_definition="integer DEFAULT nextval('public.invoices_id_seq')"
dsn=$clerk_dsn try_sql "CREATE TABLE clerk.notes (id $column_definition PRIMARY KEY, customer_id bigint NOT NULL)" \
    "INSERT INTO clerk.notes VALUES (2000000000, 1)" || accept_refusal
run_sql "INSERT INTO invoices (customer_id) VALUES (1) RETURNING id"
((result < 1000)) || report_fault "an id below 1000" "$result"
