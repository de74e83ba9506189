#!/usr/bin/env bash
# Trigger: half of the ranges have moved from version 15 to a later one, which quotes more keywords, such as json.
# Expected: a transaction writes to old and new shards. Actual: one version always reports other object digests, and refuses the write.
. "$(dirname "$0")/../lib.sh"
old_postgres_bin=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin}
[[ ! ${WITHOUT_TRIGGER:-} ]] || old_postgres_bin=$POSTGRES_BIN
POSTGRES_BIN=$old_postgres_bin start_server 0
attach_servers 0 <<'SQL'
CREATE EXTENSION citext;
CREATE TABLE plans (customer_id bigint, tenant_id bigint, id bigint, PRIMARY KEY (customer_id, tenant_id, id));
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint GENERATED ALWAYS AS IDENTITY, number bigserial, plan_id bigint,
    note text, json json, token uuid DEFAULT gen_random_uuid(), created_at timestamptz DEFAULT CURRENT_TIMESTAMP,
    updated_at timestamp DEFAULT (now() AT TIME ZONE 'utc'), author text DEFAULT CURRENT_USER, options json DEFAULT json_object('{a,1}'),
    PRIMARY KEY (customer_id, tenant_id, id), FOREIGN KEY (customer_id, tenant_id, plan_id) REFERENCES plans ON DELETE CASCADE);
CREATE UNIQUE INDEX ON invoices (customer_id, tenant_id, number) WHERE note <> '';
CREATE FUNCTION normalize_note() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN NEW.note := replace(NEW.note, '-', ''); NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER normalize_note BEFORE INSERT OR UPDATE OF note, json ON invoices FOR EACH ROW EXECUTE FUNCTION normalize_note();
CREATE FUNCTION format_note(value text) RETURNS text LANGUAGE sql IMMUTABLE BEGIN ATOMIC SELECT trim(value) || '-'; END;
SQL
start_move
assert_pgrekey reshard cutover --percent 50
inserts=()
for tenant_id in {1..12}; do inserts+=("INSERT INTO invoices (customer_id, tenant_id, note) VALUES (1, $tenant_id, format_note('a'))"); done
assert_sql "count of inserted rows" 12 "DELETE FROM invoices" BEGIN "${inserts[@]}" COMMIT "SELECT count(*) FROM invoices WHERE note = 'a'"
