-- Returns the properties of a shard: the object, the aspect, the value, the Rule, and the role that the property belongs to or ''.
-- A value has no OID and no deparsed SQL, so pg_dump preserves it, also across versions. 16384 is the first OID that initdb
-- does not assign.
WITH RECURSIVE role AS MATERIALIZED (
    SELECT *, rolname = ANY (:administrators) AS is_administrator, CASE WHEN rolsuper THEN 'a superuser'
        ELSE rolname::text END AS owner_name
    FROM pg_roles
), membership AS MATERIALIZED (
    -- Before version 16, a membership has only admin_option.
    SELECT roleid, member, bool_or(admin_option) AS can_administer,
        bool_or(coalesce((to_jsonb(stored) -> 'inherit_option')::boolean, rolinherit)) AS can_inherit,
        bool_or(coalesce((to_jsonb(stored) -> 'set_option')::boolean, true)) AS can_set
    FROM pg_auth_members AS stored JOIN role ON role.oid = member WHERE NOT is_administrator AND rolname !~ '^pg_' GROUP BY 1, 2
), relation AS MATERIALIZED (
    SELECT * FROM application_relation WHERE relkind NOT IN ('i', 'I') OR relname !~ '^pgrekey_'
        AND oid IN (SELECT indexrelid FROM pg_index WHERE indisvalid)
), attribute AS NOT MATERIALIZED (
    SELECT * FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped
), catalog_row (class_oid, oid, schema_oid, owner_oid, acl_kind, acl, definition) AS (
    SELECT tableoid, oid, oid, nspowner, 'n'::"char", nspacl, '()' FROM pg_namespace WHERE oid >= 16384 OR oid = 2200
    UNION ALL
    SELECT 'pg_class'::regclass::oid, oid, relnamespace, relowner, CASE WHEN relkind = 'S' THEN 's' WHEN relkind NOT IN ('i', 'I', 'c')
        THEN 'r' END::"char", relacl,
        ROW(relkind, relpersistence, relrowsecurity, relforcerowsecurity, reloftype::regtype, (SELECT amname FROM pg_am WHERE oid = relam
            AND relkind <> 'p'),
            ARRAY(SELECT unnest(reloptions) WHERE relkind = 'v' ORDER BY 1),
            ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = relation.oid AND NOT inhdetachpending ORDER BY inhseqno),
            (SELECT ROW(indrelid::regclass, indisunique, indnullsnotdistinct) FROM pg_index WHERE indexrelid = relation.oid),
            (SELECT md5(array_agg(ROW(attname, format_type(atttypid, atttypmod), attcollation::regcollation,
                attidentity) ORDER BY attnum)::text)
             FROM attribute WHERE attrelid = relation.oid AND relkind NOT IN ('i', 'I')),
            (SELECT (pg_identify_object(refclassid, refobjid, refobjsubid)).identity FROM pg_depend
             WHERE relkind = 'S' AND classid = 'pg_class'::regclass AND objid = relation.oid AND deptype IN ('a', 'i')))::text
    FROM relation
    UNION ALL
    SELECT tableoid, oid, connamespace, NULL, NULL, NULL, ROW(contype, condeferrable, condeferred, confupdtype, confdeltype,
        confmatchtype)::text
    FROM pg_constraint WHERE contype NOT IN ('c', 'n', 't') AND conparentid = 0 AND conrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, ROW(tgfoid::regprocedure, tgtype, tgenabled, tgdeferrable, tginitdeferred,
        md5(tgargs))::text
    FROM pg_trigger WHERE NOT tgisinternal AND tgname !~ '^[!~]?pgrekey_' AND tgrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, ROW(ev_type, ev_enabled, is_instead)::text
    FROM pg_rewrite WHERE rulename <> '_RETURN' AND ev_class IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, ROW(polcmd, polpermissive, ARRAY(SELECT rolname FROM role
        WHERE oid = ANY (polroles) ORDER BY 1))::text
    FROM pg_policy WHERE polrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, typnamespace, typowner, 'T', typacl,
        ROW(typtype, typcategory, typispreferred, typisdefined, typdelim, typcollation::regcollation, format_type(typbasetype, typtypmod),
            typinput, typoutput, typreceive, typsend, typmodin, typmodout, typanalyze, typsubscript, typelem::regtype,
            ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = pg_type.oid ORDER BY enumsortorder),
            (SELECT ROW(rngsubtype::regtype, rngmultitypid::regtype, rngcollation::regcollation, opcname, rngcanonical, rngsubdiff)
             FROM pg_range JOIN pg_opclass ON pg_opclass.oid = rngsubopc WHERE rngtypid = pg_type.oid))::text
    FROM pg_type WHERE oid >= 16384 AND typsubscript <> 'array_subscript_handler'::regproc AND typrelid NOT IN (SELECT oid FROM relation
        WHERE relkind <> 'c')
    UNION ALL
    SELECT tableoid, oid, pronamespace, proowner, 'f', proacl,
        ROW(prokind, prosecdef, proleakproof, proisstrict, provolatile, proparallel, prorettype::regtype,
            md5(concat(prosrc, probin, proconfig)),
            (SELECT ROW(aggkind, aggnumdirectargs, aggtransfn, aggfinalfn, aggcombinefn, aggserialfn, aggdeserialfn, aggmtransfn,
                aggminvtransfn, aggmfinalfn,
                        CASE WHEN aggfinalfn <> 0 THEN ROW(aggfinalextra, aggfinalmodify) END, CASE WHEN aggmfinalfn <> 0
                            THEN ROW(aggmfinalextra, aggmfinalmodify) END,
                        aggsortop::regoperator, aggtranstype::regtype, aggmtranstype::regtype, agginitval, aggminitval)
             FROM pg_aggregate WHERE aggfnoid = pg_proc.oid))::text
    FROM pg_proc WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, ROW(castfunc::regprocedure, castcontext, castmethod)::text FROM pg_cast
        WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, oprnamespace, oprowner, NULL, NULL,
        ROW(oprcode, oprcanmerge, oprcanhash, oprcom::regoperator, oprnegate::regoperator, oprrest, oprjoin)::text
    FROM pg_operator WHERE oid >= 16384 AND oprcode <> 0
    UNION ALL
    SELECT tableoid, oid, opcnamespace, opcowner, NULL, NULL,
        ROW((SELECT opfname FROM pg_opfamily WHERE oid = opcfamily), opcintype::regtype, opcdefault, opckeytype::regtype)::text
    FROM pg_opclass WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, opfnamespace, opfowner, NULL, NULL, ROW(
        ARRAY(SELECT ROW(amopstrategy, amoppurpose, amopopr::regoperator, (SELECT opfname FROM pg_opfamily
            WHERE oid = amopsortfamily))::text COLLATE "C"
              FROM pg_amop WHERE amopfamily = family.oid ORDER BY 1),
        ARRAY(SELECT ROW(amprocnum, amproclefttype::regtype, amprocrighttype::regtype, amproc)::text COLLATE "C"
              FROM pg_amproc WHERE amprocfamily = family.oid ORDER BY 1))::text
    FROM pg_opfamily AS family WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, collnamespace, collowner, NULL, NULL, ROW(collprovider, collisdeterministic, collcollate, collctype,
        to_jsonb(stored) ->> 'collicurules')::text
    FROM pg_collation AS stored WHERE collnamespace <> 'pg_catalog'::regnamespace
    UNION ALL
    SELECT tableoid, oid, connamespace, conowner, NULL, NULL, ROW(conforencoding, contoencoding, conproc, condefault)::text
        FROM pg_conversion WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, ROW(amhandler, amtype)::text FROM pg_am WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, NULL, lanowner, 'l', lanacl, ROW(lanpltrusted, lanplcallfoid::regproc, laninline::regproc,
        lanvalidator::regproc)::text
    FROM pg_language WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, ROW(trffromsql, trftosql)::text FROM pg_transform
    UNION ALL
    SELECT tableoid, oid, cfgnamespace, cfgowner, NULL, NULL, (SELECT prsname::text FROM pg_ts_parser WHERE oid = cfgparser)
        FROM pg_ts_config WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, dictnamespace, dictowner, NULL, NULL, (SELECT tmplname::text FROM pg_ts_template WHERE oid = dicttemplate)
        FROM pg_ts_dict WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, prsnamespace, NULL, NULL, NULL, ROW(prsstart, prstoken, prsend, prsheadline, prslextype)::text FROM pg_ts_parser
        WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, tmplnamespace, NULL, NULL, NULL, ROW(tmplinit, tmpllexize)::text FROM pg_ts_template WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, extnamespace::regnamespace::text FROM pg_extension
    UNION ALL
    SELECT tableoid, oid, NULL, evtowner, NULL, NULL, ROW(evtevent, evtfoid::regprocedure, evtenabled, evttags)::text FROM pg_event_trigger
    WHERE evtname !~ '^pgrekey_'
    UNION ALL
    SELECT tableoid, oid, NULL, fdwowner, 'F', fdwacl, ROW(fdwhandler::regproc, fdwvalidator::regproc)::text FROM pg_foreign_data_wrapper
    UNION ALL
    SELECT tableoid, oid, NULL, srvowner, 'S', srvacl, ROW((SELECT fdwname FROM pg_foreign_data_wrapper WHERE oid = srvfdw), srvtype,
        srvversion)::text
    FROM pg_foreign_server
    UNION ALL
    SELECT tableoid, oid, NULL, pubowner, NULL, NULL,
        ROW(puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot, coalesce(to_jsonb(stored) ->> 'pubgencols', 'n'))::text
    FROM pg_publication AS stored WHERE pubname !~ '^pgrekey_'
    UNION ALL
    SELECT tableoid, oid, pnnspid, NULL, NULL, NULL, '()' FROM pg_publication_namespace
    UNION ALL
    -- Parsing a deparsed expression again moves its parentheses and its casts to text.
    SELECT tableoid, oid, NULL, NULL, NULL, NULL, ROW(regexp_replace(pg_get_expr(prqual, prrelid),
        '::(text|character varying)(\[\])?|[()]', '', 'g'),
        ARRAY(SELECT attname FROM attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs) ORDER BY 1))::text
    FROM pg_publication_rel WHERE prpubid IN (SELECT oid FROM pg_publication WHERE pubname !~ '^pgrekey_')
    UNION ALL
    SELECT tableoid, oid, stxnamespace, stxowner, NULL, NULL, ROW(stxrelid::regclass, stxkind, nullif(stxstattarget, -1),
        regexp_replace(pg_get_statisticsobjdef_columns(oid), '::(text|character varying)(\[\])?|[()]', '', 'g'))::text
    FROM pg_statistic_ext
    UNION ALL
    SELECT tableoid, oid, nullif(defaclnamespace, 0), NULL, NULL, defaclacl, '()' FROM pg_default_acl
), object AS MATERIALIZED (
    SELECT catalog_row.* FROM catalog_row LEFT JOIN pg_namespace ON pg_namespace.oid = schema_oid
    WHERE coalesce(nspname !~ '^(pg_temp|pg_toast|(information_schema|pgrekey|pgrekey_override)$)', true)
        -- An extension or another object creates these.
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = class_oid AND objid = catalog_row.oid
                            AND (deptype = 'e' OR deptype = 'i' AND classid <> 'pg_class'::regclass) OFFSET 0)
), foreign_acl (class_oid, oid, column_number, acl, initial_acl) AS MATERIALIZED (
    -- The changed privileges of the objects of PostgreSQL and of extensions.
    SELECT class_oid, oid, column_number, acl, coalesce(initprivs, acldefault(kind, owner_oid))
    FROM (SELECT tableoid, oid, 0, pronamespace, proowner, 'f'::"char", proacl FROM pg_proc
          UNION ALL SELECT tableoid, oid, 0, relnamespace, relowner, 'r', relacl FROM pg_class
          UNION ALL SELECT pg_class.tableoid, oid, attnum, relnamespace, relowner, 'c', attacl
              FROM attribute JOIN pg_class ON oid = attrelid
          UNION ALL SELECT tableoid, oid, 0, typnamespace, typowner, 'T', typacl FROM pg_type
          UNION ALL SELECT tableoid, oid, 0, oid, nspowner, 'n', nspacl FROM pg_namespace WHERE oid <> 2200
          UNION ALL SELECT tableoid, oid, 0, 0, lanowner, 'l', lanacl FROM pg_language
          UNION ALL SELECT tableoid, oid, 0, 0, fdwowner, 'F', fdwacl FROM pg_foreign_data_wrapper
    ) AS stored (class_oid, oid, column_number, schema_oid, owner_oid, kind, acl)
    LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (class_oid, oid, column_number)
    WHERE acl IS NOT NULL AND acl IS DISTINCT FROM initprivs AND schema_oid IS DISTINCT FROM to_regnamespace('information_schema')
        AND (oid < 16384 OR EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, oid, 'e')))
), privilege AS MATERIALIZED (
    SELECT class_oid, entry.oid, column_number, change, grantee, rolname,
        privilege_type || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END AS name
    FROM (SELECT class_oid, oid, 0 AS column_number, NULL AS change, grantee, privilege_type, is_grantable
          FROM object, aclexplode(nullif(coalesce(acl, acldefault(acl_kind, owner_oid)), '{}'))
          UNION
          SELECT 'pg_class'::regclass, attrelid, attnum, NULL, grantee, privilege_type, is_grantable
          FROM attribute, aclexplode(nullif(attacl, '{}')) WHERE attacl IS NOT NULL AND attrelid IN (SELECT oid FROM relation)
          UNION
          SELECT class_oid, oid, column_number, min(change), grantee, privilege_type, is_grantable
          FROM foreign_acl, LATERAL (VALUES ('granted ', acl), ('revoked ', initial_acl)) AS version (change, items),
              aclexplode(nullif(items, '{}'))
          GROUP BY 1, 2, 3, 5, 6, 7 HAVING count(DISTINCT change) = 1) AS entry
    LEFT JOIN role ON role.oid = grantee WHERE grantee = 0 OR NOT rolsuper AND NOT is_administrator
), privileged_role (oid) AS (
    SELECT oid FROM role WHERE NOT rolsuper AND NOT is_administrator AND (rolname IN ('pg_read_all_data', 'pg_write_all_data') OR oid IN (
        SELECT owner_oid FROM object UNION SELECT grantee FROM privilege WHERE change IS NULL UNION SELECT unnest(polroles)
            FROM pg_policy))
), privileged_member (oid) AS (
    TABLE privileged_role UNION SELECT member FROM membership JOIN privileged_member ON oid = roleid WHERE can_inherit OR can_set
), used_role (oid) AS (
    SELECT oid FROM role WHERE rolname = ANY (:login_roles) OR oid IN (TABLE privileged_role) OR rolcanlogin AND NOT rolsuper
        AND oid IN (TABLE privileged_member)
    UNION SELECT roleid FROM membership JOIN used_role ON oid = member
), object_property (class_oid, oid, column_number, aspect, value, rule, role_name) AS (
    SELECT class_oid, oid, 0, aspect, value, CASE WHEN class_oid = 'pg_statistic_ext'::regclass THEN 'any_source'
        ELSE 'always' END, NULL::name
    FROM object LEFT JOIN (SELECT oid, owner_name FROM role) AS owner (owner_oid) USING (owner_oid),
        LATERAL (VALUES ('definition', definition), ('owner', owner_name)) AS property (aspect, value)
    UNION ALL
    SELECT class_oid, oid, column_number, format(CASE WHEN name ~ '^MAINTAIN' THEN 'MAINTAIN privilege for %s'
        ELSE 'privileges for %s' END, coalesce(rolname, 'PUBLIC')),
        string_agg(concat(change, name), ', ' ORDER BY name COLLATE "C"), CASE WHEN name ~ '^MAINTAIN' THEN 'same_version'
            ELSE 'always' END, rolname
    FROM privilege GROUP BY 1, 2, 3, 4, 6, 7
    UNION ALL
    SELECT class_oid, oid, objsubid, aspect, value, rule, NULL
    FROM (SELECT classoid, objoid, objsubid, 'comment', description, 'any_source' FROM pg_description
        WHERE classoid <> 'pg_extension'::regclass
          UNION ALL SELECT classoid, objoid, objsubid, 'security label of ' || provider, label, 'always' FROM pg_seclabel
    ) AS annotation (class_oid, oid, objsubid, aspect, value, rule) JOIN object USING (class_oid, oid)
    UNION ALL
    SELECT 'pg_class'::regclass, oid, 0, 'storage parameters', nullif(array_to_string(ARRAY(
            SELECT unnest(reloptions) UNION SELECT 'toast.' || unnest(reloptions) FROM pg_class WHERE oid = relation.reltoastrelid
            UNION SELECT 'cluster' FROM pg_index WHERE indexrelid = relation.oid AND indisclustered ORDER BY 1), ', '), ''), 'any_source',
                NULL
    FROM relation WHERE relkind <> 'v'
    UNION ALL
    SELECT 'pg_class'::regclass, attrelid, attnum, 'storage parameters',
        nullif(concat_ws(', ', 'storage=' || nullif(attstorage, typstorage)::text,
        'compression=' || nullif(attcompression::text, ''), 'statistics=' || nullif(attstattarget, -1), attoptions), ''), 'any_source',
            NULL
    FROM attribute JOIN pg_type ON pg_type.oid = atttypid WHERE attrelid IN (SELECT oid FROM relation WHERE relkind IN ('r', 'p', 'm'))
    UNION ALL
    SELECT tableoid, oid, 0, 'version', extversion, 'same_version', NULL FROM pg_extension
    UNION ALL
    -- Version 16 changed the spelling of ICU locales.
    SELECT tableoid, oid, 0, 'locale', coalesce(to_jsonb(stored) ->> 'colllocale', to_jsonb(stored) ->> 'colliculocale'), 'same_version',
        NULL
    FROM pg_collation AS stored WHERE (tableoid, oid) IN (SELECT class_oid, oid FROM object)
    UNION ALL
    -- These two include PostgreSQL's own objects, whose changes pg_dump omits. initdb's mappings to "simple" and to the
    -- language's stemmer are implied.
    SELECT pg_ts_config.tableoid, mapcfg, 0, 'mapping', array_agg(ROW(maptokentype, mapdict::regdictionary) ORDER BY maptokentype,
        mapseqno)::text, 'always', NULL
    FROM pg_ts_config_map JOIN pg_ts_config ON oid = mapcfg GROUP BY 1, 2
    HAVING mapcfg >= 16384 OR count(*) <> 19 OR bool_or(mapdict::regdictionary::text <> ALL (CASE
        WHEN maptokentype IN (1, 2, 10, 11, 16, 17) AND cfgname <> 'simple' THEN ARRAY[cfgname || '_stem', 'english_stem']
            ELSE '{simple}' END))
    UNION ALL
    SELECT tableoid, oid, 0, 'parameters', dictinitoption, CASE WHEN oid < 16384 THEN 'same_version' ELSE 'always' END, NULL
        FROM pg_ts_dict
    UNION ALL
    SELECT tableoid, oid, 0, 'options', ARRAY(SELECT unnest(options) ORDER BY 1)::text, 'always', NULL
    FROM (SELECT tableoid, oid, fdwoptions FROM pg_foreign_data_wrapper UNION ALL SELECT tableoid, oid, srvoptions
        FROM pg_foreign_server) AS stored (tableoid, oid, options)
)
SELECT type || ' ' || identity, aspect, value, rule, coalesce(role_name, '')
FROM (SELECT * FROM object_property WHERE value IS NOT NULL OFFSET 0) AS property, pg_identify_object(class_oid, oid, column_number)
    WHERE identity IS NOT NULL
UNION ALL
SELECT format('user mapping for %I on server %I', usename, srvname), 'options', ARRAY(SELECT unnest(umoptions) ORDER BY 1)::text,
    'always', '' FROM pg_user_mappings
UNION ALL
SELECT 'role ' || quote_ident(rolname), aspect, value, rule, rolname
FROM role, LATERAL (
    VALUES ('definition', concat_ws(' ', CASE WHEN rolcanlogin THEN 'LOGIN' ELSE 'NOLOGIN' END, CASE WHEN rolsuper THEN 'SUPERUSER' END,
                CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN rolcreatedb
                    THEN 'CREATEDB' END,
                CASE WHEN rolreplication THEN 'REPLICATION' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END,
                'CONNECTION LIMIT ' || nullif(rolconnlimit, -1), 'VALID UNTIL ' || quote_literal(nullif(rolvaliduntil, 'infinity'))),
                    'always'),
        ('', CASE WHEN role.oid IN (TABLE used_role) OR rolname ~ '^pg_' THEN '' END, 'used_role')
    UNION ALL
    SELECT 'membership in ' || roleid::regrole::text, format('ADMIN %s, INHERIT %s, SET %s', can_administer::text, can_inherit::text,
        can_set::text), 'always'
    FROM membership WHERE member = role.oid
    UNION ALL
    SELECT 'security label of ' || provider, label, 'always' FROM pg_shseclabel WHERE classoid = 'pg_authid'::regclass
        AND objoid = role.oid
) AS property (aspect, value, rule)
WHERE NOT is_administrator AND (rolname !~ '^pg_' OR rule = 'used_role') AND value IS NOT NULL
UNION ALL
SELECT 'parameter ' || parname, 'privileges for ' || coalesce(rolname, 'PUBLIC'),
    string_agg(DISTINCT privilege_type || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END, ', '), 'always',
        coalesce(rolname, '')
FROM pg_parameter_acl, aclexplode(paracl) LEFT JOIN role ON role.oid = grantee WHERE grantee = 0 OR NOT rolsuper AND NOT is_administrator
    GROUP BY parname, rolname
UNION ALL
-- An attached database can have another owner, so these are each role's effective privileges, from datdba and datacl.
SELECT 'the database', aspect, value, 'always', role_name
FROM pg_database AS database, LATERAL (
    VALUES ('connection limit', datconnlimit::text, ''::name), ('encoding', pg_encoding_to_char(encoding), ''),
        ('large objects', EXISTS (SELECT FROM pg_largeobject_metadata)::text, '')
    UNION ALL
    SELECT 'subscription ' || quote_ident(subname), '()', '' FROM pg_subscription WHERE subdbid = database.oid
    UNION ALL
    SELECT 'privileges for ' || rolname, string_agg(name, ', ' ORDER BY name), rolname
        FROM role, unnest('{CONNECT,CREATE,OWNER,TEMPORARY}'::text[]) AS name
    WHERE NOT rolsuper AND NOT is_administrator AND rolname !~ '^pg_'
        AND CASE name WHEN 'OWNER' THEN role.oid = datdba ELSE has_database_privilege(role.oid, database.oid, name)
            OR name = 'CONNECT' AND :has_revoked_connect END GROUP BY rolname
    UNION ALL
    SELECT 'security label of ' || provider, label, '' FROM pg_shseclabel WHERE classoid = 'pg_database'::regclass
        AND objoid = database.oid
) AS property (aspect, value, role_name)
WHERE datname = current_database()
