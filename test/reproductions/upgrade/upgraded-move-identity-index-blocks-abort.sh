#!/usr/bin/env bash
# Trigger: release 0.1.0 has started a move. After the upgrade, a migration adds a unique constraint on the id and both shard keys, and a
# foreign key to it, which PostgreSQL binds to the pgrekey_identity_* index that 0.1.0 built. The control upgrades before the start.
# Promise 5, and migrations.md#during-a-move. move-lifecycle/foreign-key-on-identity-index-blocks-abort is fixed only for new moves.
# Expected: `reshard abort` finishes, or the migration is refused. Actual: the move stays in phase aborting, because DROP INDEX fails with 2BP01.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_cluster <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
start_move
[[ ${WITHOUT_TRIGGER:-} ]] || upgrade_cluster
run_refusable_sql "ALTER TABLE invoices ADD UNIQUE (id, customer_id, tenant_id)"
run_refusable_sql "CREATE TABLE reminders (invoice_id bigint NOT NULL, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
    FOREIGN KEY (invoice_id, customer_id, tenant_id) REFERENCES invoices (id, customer_id, tenant_id))"
timeout_seconds=20 assert_pgrekey reshard abort
