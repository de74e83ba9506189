-- Returns the JSON form of relation for each table and sequence.
SELECT json_build_object(
    'oid', oid::bigint,
    'name', formatted_name,
    'is_sequence', relkind = 'S',
    'file_node', CASE WHEN relkind <> 'S' THEN relfilenode::bigint END,
    'is_column_type', EXISTS (
        SELECT FROM pg_type JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid IN (pg_type.oid, typarray)
        WHERE pg_type.oid = relation.reltype AND deptype = 'n' AND classid IN ('pg_class'::regclass, 'pg_type'::regclass)),
    'guarded_definition', concat(
        (SELECT string_agg(tgname || tgenabled::text, ' ' ORDER BY tgname) FROM pg_trigger WHERE tgrelid = relation.oid AND tgname ~ '^[!~]?pgrekey_'),
        (SELECT ROW(increment, seqcycle, pgrekey.is_sequence_aligned(seqrelid), CASE WHEN stage = 'inherited'
                    THEN ROW(seqmin, CASE WHEN seqmax NOT IN (32767, 2147483647, 9223372036854775807) THEN seqmax END) END)::text
         FROM pg_sequence JOIN pgrekey.declared_sequence USING (seqrelid) WHERE seqrelid = relation.oid)),
    'unused_value', CASE WHEN relkind = 'S' THEN CASE WHEN has_sequence_privilege(relation.oid, 'SELECT')
            AND has_schema_privilege(relnamespace, 'USAGE')
            AND (SELECT stage FROM pgrekey.declared_sequence WHERE seqrelid = relation.oid) = 'inherited'
        THEN (SELECT last_value FROM pgrekey.read_sequence(relation.oid) WHERE NOT is_called) END END,
    'columns', (
        SELECT json_object_agg(attname, json_build_object(
            'identity', ROW(attnum, atttypid, atttypmod, attcollation)::text,
            'sequence_oid', (
                SELECT max(pg_sequence.seqrelid::bigint) FROM pg_sequence WHERE seqrelid IN (
                    SELECT objid FROM pg_depend
                    WHERE attidentity <> '' AND (refclassid, refobjid, refobjsubid, deptype) = ('pg_class'::regclass, attrelid, attnum, 'i')
                    UNION ALL
                    SELECT refobjid FROM pg_attrdef JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
                    WHERE (adrelid, adnum) = (attrelid, attnum) AND refclassid = 'pg_class'::regclass) AND (atthasdef OR attidentity <> '')),
            'initial_text', CASE WHEN atthasmissing THEN array_to_string(attmissingval, '') END))
        FROM pg_attribute WHERE attrelid = relation.oid AND relkind <> 'S' AND attnum > 0 AND NOT attisdropped),
    'checks', (
        SELECT json_object_agg(conname, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)))
        FROM pg_constraint WHERE conrelid = relation.oid AND contype = 'c'))
FROM changed_relation AS relation WHERE relkind IN ('r', 'p', 'S')
ORDER BY nspname, relname
