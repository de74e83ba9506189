-- Removes what the creator's default privileges have granted in the schemas of pgrekey. Members of pg_read_all_data and
-- pg_write_all_data need no grant, so a trigger refuses their writes, and row-level security without a policy hides the rows.
DECLARE
    -- Functions read these as their caller, who can have row_security = off. So they must not have row-level security.
    public_relations CONSTANT name[] := '{shard_state, range_state, commit_tag, commit_summary, reference_writer, reference_copy_layout,
        shard_identity, row_departure, row_return, has_row_returns, digest_override, declared_sequence, sequences, pg_sequences}';
    -- The SECURITY DEFINER functions, other than those of triggers, that PUBLIC cannot execute.
    private_functions CONSTANT name[] := '{emit_marker, summarize_commits, record_commit}';
    own_schema CONSTANT oid := to_regnamespace('pgrekey');
    statement text;
BEGIN
    IF own_schema IS NULL THEN
        RETURN;
    END IF;
    IF to_regproc('pgrekey.check_writer') IS NULL THEN
        -- Only the owner has the privilege TRIGGER. The function runs with the writer's search_path, and its snapshot can predate the table.
        CREATE FUNCTION pgrekey.check_writer() RETURNS trigger LANGUAGE plpgsql AS $function$
        BEGIN
            IF NOT pg_catalog.has_table_privilege(TG_RELID, 'TRIGGER') AND current_user OPERATOR(pg_catalog.<>) ':restricted_role' THEN
                RAISE EXCEPTION 'permission denied for table %', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
            END IF;
            RETURN NULL;
        END $function$;
    END IF;
    FOR statement IN
        WITH relation AS (
            SELECT * FROM pg_class WHERE relnamespace = own_schema AND pg_has_role(relowner, 'USAGE')
                AND (relkind IN ('r', 'v') OR relkind = 'S' AND (relname = ANY (public_relations) OR relname ~ '^script_run$|_seq$'))
        ), excess (object, owner_oid, grantee, privilege) AS (
            SELECT 'TABLE ' || oid::regclass, relowner, grantee, privilege_type FROM relation, aclexplode(relacl)
            WHERE NOT (grantee = 0 AND privilege_type = 'SELECT' AND relname = ANY (public_relations))
            UNION ALL
            SELECT 'FUNCTION ' || oid::regprocedure, proowner, grantee, privilege_type FROM pg_proc, aclexplode(proacl)
            WHERE pronamespace = own_schema AND prosecdef AND grantee <> 0 AND (proname = ANY (private_functions) OR prorettype = 'trigger'::regtype)
            UNION ALL
            SELECT 'SCHEMA ' || nspname, nspowner, grantee, privilege_type FROM pg_namespace, aclexplode(nspacl)
            WHERE nspname IN ('pgrekey', 'pgrekey_override') AND privilege_type = 'CREATE'
        )
        SELECT format('REVOKE %s ON %s FROM %s CASCADE', string_agg(DISTINCT privilege, ','), object,
                      CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM excess WHERE grantee <> owner_oid AND grantee IS DISTINCT FROM to_regrole(':restricted_role') GROUP BY object, grantee
        UNION ALL
        SELECT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', oid::regclass) FROM relation
        WHERE relkind = 'r' AND NOT relrowsecurity AND relname <> ALL (public_relations)
        UNION ALL
        SELECT format('CREATE OR REPLACE TRIGGER check_writer BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION pgrekey.check_writer();
                       ALTER TABLE %1$s ENABLE ALWAYS TRIGGER check_writer', oid::regclass) FROM relation
        WHERE relkind = 'r' AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation.oid AND tgname = 'check_writer')
    LOOP
        EXECUTE statement;
    END LOOP;
END
