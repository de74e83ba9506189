#!/usr/bin/env bash
# Trigger: after the upgrade from $PGREKEY_RELEASED, a shard is restored from a backup and an archive that end before the upgrade.
# WITHOUT_TRIGGER=1 archives the segment with the upgrade.
# Expected: the leader upgrades the shard again. Actual: it serves in the earlier format, and statements fail on missing pgrekey objects.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
. "$(dirname "$0")/../support/restore.bash"
use_first_release
start_cluster --replicas "${REPLICA_COUNT:-1}" "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, amount integer);
    CREATE TABLE audit_entries (customer_id bigint, amount integer, PRIMARY KEY (customer_id, amount));
    CREATE FUNCTION record_update() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit_entries VALUES (NEW.customer_id, NEW.amount); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER record_update AFTER UPDATE ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_update()"
run_sql "INSERT INTO invoices VALUES (1, 1), (2, 1)"
take_base_backup shard1_000
upgrade_cluster
run_sql "SELECT count(*) FROM invoices"
[[ -z ${WITHOUT_TRIGGER:-} ]] || archive_wal shard1_000
restore_shard shard1_000
assert_sql "the updated amounts" "2 2" "UPDATE invoices SET amount = 2 RETURNING amount"
