#!/usr/bin/env bash
# Trigger: after the cutover from an attached shard with default settings, a client inserts an indexed text of 2.9 kB. Its session has
# default_toast_compression = lz4, which brings it below the B-tree limit of 2,704 bytes. The old shard has pglz, which does not.
# Promise: guarantee 5 (until retire, abort restores the old layout with every acknowledged write).
# Expected: `reshard abort` finishes with the row.
# Actual: the reverse stream stops with 54000, and the abort waits forever.
. "$(dirname "$0")/../lib.sh"
start_server 0 ${WITHOUT_TRIGGER:+default_toast_compression=lz4}
attach_servers 0 <<'SQL'
CREATE TABLE payment_links (customer_id bigint, tenant_id bigint, url text, PRIMARY KEY (customer_id, tenant_id));
CREATE INDEX ON payment_links (url);
SQL
run_sql "INSERT INTO payment_links VALUES (1, 1, 'invoice=1')"
run_move --shards 1
run_sql "SET default_toast_compression = lz4" \
    "INSERT INTO payment_links SELECT 2, 2, string_agg('invoice=' || md5(n::text), '&') FROM generate_series(1, 72) n"
run_sql "INSERT INTO payment_links VALUES (3, 3, 'invoice=3')"
timeout_seconds=30 assert_pgrekey reshard abort
assert_sql "row count" 3 "SELECT count(*) FROM payment_links"
