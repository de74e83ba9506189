#!/usr/bin/env bash
# Trigger: sessions with different values of default_toast_compression store indexed texts that each fit with only one method.
# Expected: the copy, the stream and the abort accept all of them. Actual: the index build and the stream fail forever with 54000.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE "Links" (customer_id bigint, tenant_id bigint, url text, hits int, PRIMARY KEY (customer_id, tenant_id));
CREATE INDEX ON "Links" (url);
CREATE INDEX ON "Links" (hits);
SQL
insert_links() { # TENANT_ID
    run_sql "SET default_toast_compression = lz4" \
        "INSERT INTO \"Links\" VALUES (1, $1, (SELECT string_agg('invoice=' || md5(n::text), '&') FROM generate_series(1, 72) n))" \
        "SET default_toast_compression = pglz" \
        "INSERT INTO \"Links\" VALUES (2, $1, (SELECT string_agg('INV-' || 100000 + n, ',') FROM generate_series(1, 750) n))"
}
insert_links 1
start_move --shards 1
insert_links 2
assert_pgrekey reshard cutover
insert_links 3
run_sql 'UPDATE "Links" SET hits = 1'
assert_pgrekey reshard abort
assert_sql "sum of hits" 6 'SELECT sum(hits) FROM "Links"'
