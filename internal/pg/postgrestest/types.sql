-- Edge values of every type of PostgreSQL and its contributed extensions.
DO $$
DECLARE
    extension name;
BEGIN
    FOR extension IN SELECT name FROM pg_available_extensions WHERE name !~ 'pl(perl|python|tcl)' LOOP
        EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I CASCADE', extension);
    END LOOP;
END $$;
GRANT CREATE ON SCHEMA public TO PUBLIC;
SET ROLE app;
CREATE TYPE mood AS ENUM ('', 'NULL', 'a "b"');

CREATE VIEW samples (type_name, texts) AS VALUES
    ('aclitem', ARRAY['=r/app', 'app=r*w/app']), ('bit(3)', '{101}'), ('boolean', '{t,f}'),
    ('box', ARRAY['(1,2),(3,4)', '(NaN,-0),(Infinity,5e-324)']), ('bytea', ARRAY['', '\x00ff5c22']), ('"char"', ARRAY['', 'c', '\377']),
    ('character(3)', ARRAY['', 'a', 'é ']), ('cid', '{0,4294967295}'), ('cidr', '{0.0.0.0/0,::ffff:1.2.3.0/120}'),
    ('circle', ARRAY['<(0.30000000000000004,-0),0>', '<(1,2),NaN>']), ('date', ARRAY['4714-11-24 BC', '5874897-12-31', '-infinity']),
    ('datemultirange', ARRAY['{}', '{[2020-01-01,)}']), ('daterange', ARRAY['empty', '[-infinity,infinity]']),
    ('double precision', '{-0,NaN,-Infinity,5e-324,1.7976931348623157e308,0.30000000000000004}'),
    ('inet', '{::1,1.2.3.4/8,::ffff:1.2.3.4}'),
    ('int2vector', ARRAY['', '-32768 2']), ('int4multirange', ARRAY['{}', '{(,)}']), ('int4range', ARRAY['[1,5)', 'empty']),
    ('int8multirange', ARRAY['{[1,2),[4,9)}']), ('int8range', ARRAY['(,)']), ('smallint', '{-32768}'), ('integer', '{0,-2147483648}'),
    ('bigint', '{9223372036854775807}'), ('interval', ARRAY['-1 year 2 days -0.000001 s', '24 hours', '1 day', '178956970 years']),
    ('json', ARRAY[' {"a":  1, "a": 2} ', '"\u0000"', 'null', '1e400']),
    ('jsonb', ARRAY['{"a": [1.00, null, -0]}', 'null', '"😀"', '1e400']),
    ('jsonpath', ARRAY['$.a[*] ? (@ > 1)', 'strict $.**{2 to last}', '(1).type()', '$ ? (@ like_regex "\\d" flag "iq")', '1 - (2 - -3.0)']),
    ('line', ARRAY['{1,-0,3}', '{NaN,NaN,NaN}']), ('lseg', ARRAY['[(0,0),(0,0)]']), ('macaddr', '{08:00:2b:01:02:03}'),
    ('macaddr8', '{08:00:2b:ff:fe:03:04:05}'), ('money', '{12.34,-92233720368547758.08}'), ('name', ARRAY['', 'naïve', repeat('n', 63)]),
    ('numeric', '{1.500,0.000,NaN,-Infinity,1e-300,1e300}'), ('nummultirange', ARRAY['{[1.0,2.50]}']), ('numrange', ARRAY['(0,NaN]']),
    ('oid', '{0,4294967295}'), ('oidvector', ARRAY['', '1 4294967295']), ('path', ARRAY['[(0,0)]', '((0,0),(1,1))']),
    ('pg_lsn', '{0/0,FFFFFFFF/FFFFFFFF}'), ('pg_snapshot', ARRAY['10:20:14,15', '1:1:']), ('point', ARRAY['(0.1,NaN)', '(-0,Infinity)']),
    ('polygon', ARRAY['((0,0))', '((0,0),(NaN,1),(1,0))']), ('real', '{Infinity,-0,1e-45,3.4028235e38}'), ('refcursor', '{"",portal}'),
    ('text', ARRAY['', 'NULL', E'\\.\r\n\t\x01', ' {"a",(b)} %s', '😀']), ('tid', ARRAY['(0,0)', '(4294967295,65535)']),
    ('time', '{24:00,00:00:00.000001}'), ('timestamp', ARRAY['infinity', '4714-11-24 BC', '294276-12-31 23:59:59.999999']),
    ('timestamptz', ARRAY['2020-03-29 01:30:00.123456+05:45', '1800-01-01Z', '-infinity']), ('timetz', '{24:00-15:59:59,01:02:03+11}'),
    ('tsmultirange', ARRAY['{[2020-01-01,2021-01-01)}']),
    ('tsquery', ARRAY['', 'a:*BD & !(b:A <300> é:*)', '!!a', '(a | b) | (c <-> (d <0> e) | !f)', '''a''''\\b''', 'a & (b & c)']),
    ('tsrange', ARRAY['[2020-01-01,infinity]']), ('tstzmultirange', ARRAY['{(,2020-01-01Z)}']), ('tstzrange', ARRAY['[2020-01-01Z,)']),
    ('tsvector', ARRAY['', 'a:1A b:2,16383', '''a b'' ''\\''']), ('txid_snapshot', '{10:20:}'),
    ('uuid', '{00000000-0000-0000-0000-000000000000}'), ('varbit', '{"",100000001}'), ('varchar(5)', ARRAY['', 'ab ']),
    ('xid', '{0,4294967295}'), ('xid8', '{18446744073709551615}'),
    ('xml', ARRAY['', E'\n\n<a/>', E'<?xml version="1.0" encoding="UTF-8"?>\n\n<a b="\\"/>',
                  '<?xml version="1.0" encoding="ISO-8859-1"?>é',
                  '<?xml  version=''1.0'' encoding="UTF-16" standalone="yes" ?><!DOCTYPE a><a/>', E'\né %s <?target data?>']),
    ('mood', ARRAY['', 'NULL', 'a "b"']), ('citext', '{"",MiXed}'), ('cube', ARRAY['()', '(3,4),(1,2)', '(0.30000000000000004,-0,NaN)']),
    ('earth', ARRAY['(6378168,0,0)']), ('hstore', ARRAY['', 'a=>1, b=>NULL, ""=>"NULL"']), ('lo', '{1}'), ('ltree', '{"",a.b}'),
    ('lquery', ARRAY['*', 'a.*{1,2}.!b|c@*%', 'a{0,}']), ('ltxtquery', ARRAY['a & !(b | c@*%)']), ('query_int', ARRAY['1&(2|!3)']),
    ('ean13', '{0000000000000,220356483481?}'), ('isbn', '{0-393-04002-X,0-11-000322-5!}'), ('isbn13', '{978-0-393-04002-9}'),
    ('ismn', '{M-47452-542-0}'), ('ismn13', '{979-0-47452-542-0}'), ('issn', '{1436-4522}'), ('issn13', '{977-1436-452-00-8}'),
    ('upc', '{220356483481}');

-- Each type by itself, in a domain, and if it has a binary format, in an array, a range and an array of composites.
-- The column's value in row n has the type's n-th text, or NULL after the last.
CREATE VIEW sample_columns AS
SELECT shape, 'c' || md5(type_name) AS name, format(column_type, type_name, md5(type_name)) AS column_type,
    format(value, format('(%L::text[])[n]', texts), type_name, md5(type_name)) AS value
FROM samples JOIN pg_type ON oid = type_name::regtype,
LATERAL (VALUES
    ('plain', '%s', '%s::%s', true),
    ('domain', 'd%2$s', '%s::%s', true),
    ('array', '%s[]', 'array_fill(%s::%s, ''{1,2}'', ''{-1,5}'') || array_fill(NULL::%2$s, ''{1,2}'', ''{0,5}'')', typsend <> 0),
    ('composite', 'p%2$s[]', 'ARRAY[ROW(%s::%s, ''{}'', ''2020-01-01Z'', 1.5)::p%s, ROW(NULL, NULL, NULL, NULL)::p%3$s, NULL]',
     typsend <> 0),
    ('range', 'm%2$s', 'm%3$s(r%3$s(%1$s::%2$s, NULL))', to_regtype('r' || md5(type_name)) IS NOT NULL)
) AS shapes (shape, column_type, value, is_supported)
WHERE is_supported;

DO $$
DECLARE
    sample record;
BEGIN
    FOR sample IN SELECT type_name, md5(type_name) AS id, typsend <> 0 AS has_binary
                  FROM samples JOIN pg_type ON oid = type_name::regtype LOOP
        EXECUTE format('CREATE DOMAIN d%s AS %s; CREATE TYPE p%1$s AS (value d%1$s, empty %2$s[], taken_at timestamptz, price money)',
            sample.id, sample.type_name);
        CONTINUE WHEN NOT sample.has_binary;
        BEGIN
            EXECUTE format('CREATE TYPE r%s AS RANGE (subtype = %s, multirange_type_name = m%1$s)', sample.id, sample.type_name);
        EXCEPTION WHEN undefined_object THEN -- The type has no order.
        END;
    END LOOP;
    FOR sample IN SELECT shape, string_agg(name || ' ' || column_type, ', ' ORDER BY name) AS definitions,
                      string_agg(value, ', ' ORDER BY name) AS values FROM sample_columns GROUP BY shape LOOP
        EXECUTE format($create$
            CREATE TABLE keyed_%s (customer_id int, tenant_id int, id int, version int, %s, PRIMARY KEY (customer_id, tenant_id, id));
            INSERT INTO keyed_%1$s SELECT 1, 1, n, 0, %3$s FROM generate_series(1, 7) AS n;
            CREATE TABLE keyless_%1$s AS TABLE keyed_%1$s;
            CREATE TABLE reference_%1$s AS TABLE keyed_%1$s;
            CREATE TABLE deferred_%1$s AS TABLE keyed_%1$s;
            ALTER TABLE deferred_%1$s ADD PRIMARY KEY (customer_id, tenant_id, id),
                ADD UNIQUE (id, customer_id, tenant_id) DEFERRABLE$create$,
            sample.shape, sample.definitions, sample.values);
    END LOOP;
END $$;
DROP VIEW sample_columns;
RESET ROLE;
