-- Returns the digests of ScopeSchema: of each object that must be the same on every
-- shard, because the new shards get the definitions of one source. A digest has
-- no OID, attribute number, storage parameter, replica identity or option of a sequence but its type.
-- relation_oid is the relation that the object belongs to, or 0. The text is empty unless respellDefinition can change it.
SELECT object, md5(text) AS digest, relation_oid, CASE WHEN text ~ ' (AND|OR|AS) |ARRAY\[' THEN text ELSE '' END AS text
FROM (SELECT object, string_agg(definition, ';' ORDER BY definition COLLATE "C") AS text, min(relation_oid) AS relation_oid FROM (
    SELECT CASE relkind WHEN 'S' THEN 'sequence ' WHEN 'v' THEN 'view ' WHEN 'm' THEN 'view ' WHEN 'c' THEN 'type ' ELSE 'table ' END || formatted_name,
        ROW(relkind, relpersistence, relowner::regrole, relforcerowsecurity,
            pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid),
            ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = changed_relation.oid ORDER BY inhseqno),
            ARRAY(SELECT item::text COLLATE "C" FROM unnest(relacl) AS item WHERE item::text !~ '^(.*)=.*/\1$' AND item::text !~ '^pgrekey_restricted=' ORDER BY 1),
            (SELECT seqtypid::regtype FROM pg_sequence WHERE seqrelid = changed_relation.oid),
            ARRAY(SELECT ROW(attname, format_type(atttypid, atttypmod), attcollation::regcollation,
                             attnotnull AND attnum <> ALL (ARRAY(
                                 SELECT conkey[1] FROM pg_constraint WHERE conrelid = changed_relation.oid AND contype = 'n' AND NOT convalidated)),
                             attidentity, attgenerated, attacl, pg_get_expr(adbin, adrelid))::text
                  FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
                  WHERE attrelid = changed_relation.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))::text, oid
    FROM changed_relation WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S', 'c')
    UNION ALL
    SELECT 'row security of ' || formatted_name, '', oid FROM changed_relation WHERE relrowsecurity
    UNION ALL
    SELECT 'index ' || formatted_name, pg_get_indexdef(indexrelid), indrelid
    FROM pg_index JOIN application_relation ON application_relation.oid = indexrelid
    WHERE indisvalid AND NOT starts_with(relname, 'pgrekey_') AND indrelid NOT IN (TABLE reused_relation)
    UNION ALL
    SELECT format('%s "%s" of %s', kind, name, formatted_name), definition, oid
    FROM changed_relation
    CROSS JOIN LATERAL (
        SELECT 'constraint', conname, pg_get_constraintdef(oid) FROM pg_constraint
        WHERE conrelid = changed_relation.oid AND (contype NOT IN ('n', 't') OR NOT convalidated)
        UNION ALL
        SELECT 'trigger', tgname, pg_get_triggerdef(oid) || tgenabled::text FROM pg_trigger
        WHERE tgrelid = changed_relation.oid AND NOT tgisinternal
        UNION ALL
        SELECT 'disabled constraint', conname, '' FROM pg_trigger JOIN pg_constraint ON pg_constraint.oid = tgconstraint
        WHERE tgrelid = changed_relation.oid AND tgisinternal AND tgenabled <> 'O'
        UNION ALL
        SELECT 'rule', rulename, pg_get_ruledef(oid) || ev_enabled::text FROM pg_rewrite WHERE ev_class = changed_relation.oid
        UNION ALL
        SELECT 'policy', polname, ROW(polcmd, polpermissive, polroles::regrole[], pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))::text
        FROM pg_policy WHERE polrelid = changed_relation.oid
    ) AS member (kind, name, definition)
    WHERE relkind IN ('r', 'p', 'v', 'm') AND name !~ '^[!~]?pgrekey_'
    UNION ALL
    SELECT 'type ' || pg_type.oid::regtype::text,
        ROW(format_type(typbasetype, typtypmod), pg_get_expr(typdefaultbin, 0),
            ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = pg_type.oid ORDER BY enumsortorder),
            (SELECT rngsubtype::regtype FROM pg_range WHERE rngtypid = pg_type.oid))::text, 0
    FROM pg_type JOIN application_schema ON application_schema.oid = typnamespace WHERE typtype IN ('e', 'd', 'r')
    UNION ALL
    SELECT format('constraint "%s" of domain %s', name, pg_type.oid::regtype), definition, 0
    FROM pg_type JOIN application_schema ON application_schema.oid = typnamespace
    CROSS JOIN LATERAL (
        SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid = pg_type.oid AND contype = 'c'
        UNION ALL SELECT (typname || '_not_null')::name, 'NOT NULL' WHERE typnotnull
    ) AS member (name, definition)
    WHERE typtype = 'd'
    UNION ALL
    SELECT 'function ' || pg_proc.oid::regprocedure::text, CASE prokind WHEN 'a' THEN 'aggregate' ELSE pg_get_functiondef(pg_proc.oid) END, 0
    FROM pg_proc JOIN application_schema ON application_schema.oid = pronamespace
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e')
    UNION ALL
    SELECT format('extension "%s"', extname), extversion, 0 FROM pg_extension
) AS definitions (object, definition, relation_oid)
GROUP BY object) AS joined
