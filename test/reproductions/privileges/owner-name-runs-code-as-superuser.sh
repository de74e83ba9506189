#!/usr/bin/env bash
# An ordinary role has the legal name "x; Owner: pgrekey_admin" (any role with CREATEROLE can create it), and owns a table whose default
# is an array of a domain with a CHECK. The check's function records, as a replication origin, that a superuser has called it.
# Expected: the move runs no owner's code as a superuser, or refuses. Actual: the name is read as the last field of
# pg_dump's header comment, so the new shards create the table, and run the function, as pgrekey_admin.
# WITHOUT_TRIGGER=1 names the role "x".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
owner='"x"'
has_trigger && owner='"x; Owner: pgrekey_admin"'
start_cluster <<SQL
CREATE ROLE $owner;
GRANT CREATE ON SCHEMA public TO $owner;
SET ROLE $owner;
CREATE FUNCTION record_superuser_call() RETURNS boolean LANGUAGE plpgsql AS \$\$
BEGIN
    IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN
        PERFORM pg_catalog.pg_replication_origin_create('called_as_' || current_user) WHERE pg_catalog.pg_replication_origin_oid('called_as_' || current_user) IS NULL;
    END IF;
    RETURN true;
END \$\$;
CREATE DOMAIN label AS text CHECK (public.record_superuser_call());
CREATE TABLE orders (customer_id bigint, tenant_id bigint, labels label[] DEFAULT '{new}', PRIMARY KEY (customer_id, tenant_id));
SQL
query="SELECT coalesce(min(roname), 'none') FROM pg_replication_origin WHERE roname LIKE 'called_as_%'"
run_on_layout current "$query"
[[ $result == none ]] || fail_setup "the schema file has made the call: $result"
start_move
run_on_layout target "$query"
assert_equal "calls by a superuser:" none "$result"
