#!/usr/bin/env bash
# Trigger: an identity column has MINVALUE 100000, because its numbers have six digits. The cluster is upgraded from 0.1.0 in phase
# streaming, finishes the move, and later runs TRUNCATE ... RESTART IDENTITY. The control upgrades before the move starts.
# Promise: a router returns an answer that one server could give; the upgrade works "also in the middle of a move".
# Expected: a number of at least 100000. Actual: a one-digit number, because the upgrade set MINVALUE 1 START 1 on the new shards.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster <<<"CREATE TABLE invoices (number bigint GENERATED ALWAYS AS IDENTITY (MINVALUE 100000), customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
if [[ ${WITHOUT_TRIGGER:-} ]]; then upgrade_cluster; start_move; else start_move; upgrade_cluster; fi
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
run_refusable_sql "TRUNCATE invoices RESTART IDENTITY"
run_sql "INSERT INTO invoices (customer_id, tenant_id) VALUES (1, 1) RETURNING number"
((result >= 100000)) || report_fault "a number of at least 100000" "$result"
