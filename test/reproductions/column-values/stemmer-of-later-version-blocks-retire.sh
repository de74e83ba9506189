#!/usr/bin/env bash
# Needs version 15 in OLD_POSTGRES_BIN and version 18 in POSTGRES_BIN.
# Trigger: a move from version 15 to 18. After the cutover, a client writes "System" to a table without a primary key whose stored
# column calls to_tsvector('german', ...). The stem is 'syst' on version 15 and 'system' on version 18.
# Expected: the plan or the write is refused, or `reshard retire` finishes. Actual: its verification reports a mismatch.
. "$(dirname "$0")/../lib.sh"
POSTGRES_BIN=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin} start_server 0
attach_servers 0 <<<"CREATE TABLE tickets (customer_id bigint, tenant_id bigint, title text,
    words tsvector GENERATED ALWAYS AS (setweight(to_tsvector('german', coalesce(title, '')), 'A')) STORED)"
run_sql "INSERT INTO tickets VALUES (1, 1, 'Rechnung')"
run_move --shards 1
title=System
[[ ${WITHOUT_TRIGGER:-} ]] && title=Zahlung
run_refusable_sql "INSERT INTO tickets VALUES (1, 1, '$title')"
assert_pgrekey reshard retire --yes
