#!/usr/bin/env bash
# Trigger: SET TRANSACTION READ ONLY precedes the COMMIT of a write whose deferred trigger writes. WITHOUT_TRIGGER=1 runs only the cases that commit.
# Expected: 25006 and no rows, as on PostgreSQL. Actual: the trigger writes, and the transaction commits.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE orders (customer_id bigint, id int, PRIMARY KEY (customer_id, id));
CREATE TABLE audits (customer_id bigint, id int, PRIMARY KEY (customer_id, id));
CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.id > 0 THEN INSERT INTO audits (customer_id, id) VALUES (NEW.customer_id, NEW.id); END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER record_audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_audit();
SQL
read_only_sql="SET TRANSACTION READ ONLY"
for shard_count in 1 2; do
    format_insert() { echo "INSERT INTO orders VALUES (1, $1$shard_count)$( ((shard_count == 1)) || echo ", (2, $1$shard_count)")"; } # ID_PREFIX
    run_sql BEGIN "$(format_insert -1)" "$read_only_sql" COMMIT
    run_sql BEGIN "$(format_insert 1)" "SET CONSTRAINTS ALL IMMEDIATE" "$read_only_sql" COMMIT
    run_sql BEGIN "$(format_insert 2)" "SAVEPOINT writable" "$read_only_sql" "RELEASE writable" COMMIT
    run_sql BEGIN "$(format_insert 3)" "SAVEPOINT writable" "$read_only_sql" COMMIT
    [[ ${WITHOUT_TRIGGER:-} ]] || assert_sqlstate_or_refusal "the commit on $shard_count shards" 25006 BEGIN "$(format_insert 4)" "$read_only_sql" COMMIT
done
assert_sql orders 12 "SELECT count(*) FROM orders"
assert_sql audits 9 "SELECT count(*) FROM audits"
