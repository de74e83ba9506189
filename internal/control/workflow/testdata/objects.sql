-- Every kind of object that a move supports. Row n of a table has customer n and tenant n % 5.
CREATE EXTENSION citext;
CREATE EXTENSION btree_gist;
CREATE EXTENSION hstore;
CREATE EXTENSION ltree;
CREATE ROLE "Report Reader" LOGIN CONNECTION LIMIT 3;
CREATE ROLE auditors ROLE "Report Reader";
CREATE SCHEMA "Billing ""EU""";
GRANT USAGE ON SCHEMA "Billing ""EU""" TO auditors;

CREATE TYPE state AS ENUM ('open', 'paid');
CREATE DOMAIN known_state AS state;
CREATE TYPE reading AS (state state, taken_at timestamptz, value float8, duration interval, data bytea, price money);
CREATE DOMAIN positive AS bigint CHECK (VALUE > 0);
CREATE TYPE float_range AS RANGE (subtype = float8);
CREATE FUNCTION "Billing ""EU""".add_tax(amount numeric) RETURNS numeric IMMUTABLE RETURN amount * 1.2;

-- One column for each built-in type with a binary format, and one for its array.
CREATE TABLE samples (type_name text PRIMARY KEY, value text NOT NULL);
INSERT INTO samples VALUES
    ('bit(3)', '101'), ('boolean', 't'), ('box', '(1,2),(3,4)'), ('bytea', '\x00ff'), ('"char"', 'c'), ('character(3)', 'a'), ('cid', '7'), ('cidr', '10.0.0.0/8'),
    ('circle', '<(1,2),3>'), ('date', '0044-03-15 BC'), ('datemultirange', '{[2020-01-01,)}'), ('daterange', 'empty'), ('double precision', '-0'),
    ('inet', '::1'), ('int2vector', '1 2'), ('int4multirange', '{}'), ('int4range', '[1,5)'), ('int8multirange', '{[1,2),[4,9)}'), ('int8range', '(,)'),
    ('smallint', '-32768'), ('integer', '0'), ('bigint', '9223372036854775807'), ('interval', '-1 year 2 days 0.000001 s'), ('json', '{"a":  1, "a": 2}'),
    ('jsonb', '{"a": [1.0, null]}'), ('jsonpath', '$.a[*] ? (@ > 1)'), ('line', '{1,2,3}'), ('lseg', '[(0,0),(1,1)]'), ('macaddr', '08:00:2b:01:02:03'),
    ('macaddr8', '08:00:2b:01:02:03:04:05'), ('money', '12.34'), ('name', 'naïve'), ('numeric', '1.500'), ('nummultirange', '{[1.0,2.50]}'), ('numrange', '(0,1]'),
    ('oid', '4294967295'), ('oidvector', '1 2'), ('path', '[(0,0),(1,1)]'), ('pg_lsn', '16/B374D848'), ('pg_snapshot', '10:20:14,15'), ('point', '(0.1,NaN)'),
    ('polygon', '((0,0),(1,1),(1,0))'), ('real', 'Infinity'), ('refcursor', 'portal'), ('text', ''), ('tid', '(1,2)'), ('time', '24:00'), ('timestamp', 'infinity'),
    ('timestamptz', '2020-03-29 01:30:00.123456+05:45'), ('timetz', '01:02:03-11'), ('tsmultirange', '{[2020-01-01,2021-01-01)}'), ('tsquery', 'a:*B & !(b <2> c)'),
    ('tsrange', '[2020-01-01,infinity]'), ('tstzmultirange', '{(,2020-01-01Z)}'), ('tstzrange', '[2020-01-01Z,)'), ('tsvector', 'a:1A b:2,3'), ('txid_snapshot', '10:20:'),
    ('uuid', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'), ('varbit', '1'), ('varchar(5)', 'ab '), ('xid', '3'), ('xid8', '18446744073709551615'), ('xml', 'text <a b="é"/>'),
    ('known_state', 'paid'), ('reading', '(open,2020-01-01 12:00Z,0.1234567890123456,1 day 1 s,"\\x00",1.5)'), ('positive', '1'), ('float_range', '[0.1,0.3)'),
    ('citext', 'MiXed'), ('hstore', 'a=>1, b=>NULL'), ('ltree', 'a.b');
DO $$
DECLARE
    definitions text := (SELECT string_agg(format('%I %s DEFAULT %L, %I %2$s[] DEFAULT ARRAY[%3$L, NULL]::%2$s[]',
        'a ' || type_name, type_name, value, 'many ' || type_name), ', ' ORDER BY type_name) FROM samples);
BEGIN
    EXECUTE format('CREATE TABLE typed (customer_id int NOT NULL, tenant_id int NOT NULL, total int, %s, PRIMARY KEY (customer_id, tenant_id))', definitions);
    EXECUTE format('CREATE TABLE typed_keyless (customer_id int NOT NULL, tenant_id int NOT NULL, total int, %s)', definitions);
END $$;
INSERT INTO typed (customer_id, tenant_id, total) SELECT n, n % 5, 0 FROM generate_series(1, 40) AS n;
INSERT INTO typed_keyless (customer_id, tenant_id, total) SELECT n, n % 5, 0 FROM generate_series(1, 40) AS n, generate_series(1, 2);

-- A primary key whose equality operators are not those of pg_catalog, and every index method.
CREATE TABLE "Billing ""EU"""."Order" (
    "E-Mail" citext, path ltree, state known_state, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total numeric NOT NULL CHECK (total >= 0),
    taxed numeric GENERATED ALWAYS AS ("Billing ""EU""".add_tax(total)) STORED, tags text[], area box, address inet, period int4range,
    PRIMARY KEY ("E-Mail", path, state),
    EXCLUDE USING gist (customer_id WITH =, period WITH &&),
    UNIQUE NULLS NOT DISTINCT (customer_id, taxed));
CREATE INDEX ON "Billing ""EU"""."Order" USING hash (total);
CREATE INDEX ON "Billing ""EU"""."Order" USING gin (tags);
CREATE INDEX ON "Billing ""EU"""."Order" USING gist (area);
CREATE INDEX ON "Billing ""EU"""."Order" USING spgist (address);
CREATE INDEX ON "Billing ""EU"""."Order" USING brin (customer_id);
CREATE UNIQUE INDEX ON "Billing ""EU"""."Order" (upper("E-Mail") COLLATE "POSIX" DESC) INCLUDE (total) WHERE total < 1000;
INSERT INTO "Billing ""EU"""."Order" ("E-Mail", path, state, customer_id, tenant_id, total, tags, area, address, period)
SELECT 'User' || n, 'a.b', 'open', n, n % 5, 0, '{a}', '(0,0),(1,1)', '10.0.0.1', '[1,2)' FROM generate_series(1, 40) AS n;
GRANT SELECT (tenant_id, total), UPDATE (total) ON "Billing ""EU"""."Order" TO auditors;
ALTER TABLE "Billing ""EU"""."Order" ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_tenant ON "Billing ""EU"""."Order" TO auditors USING (tenant_id = 1);
CREATE VIEW totals AS SELECT 1 AS one WHERE EXISTS (SELECT FROM typed);
CREATE MATERIALIZED VIEW cached_totals AS SELECT 1 AS one;
COMMENT ON VIEW totals IS 'It''s a view';

-- Two levels of partitions, one with its own column order, and foreign keys in both directions.
CREATE TABLE events (customer_id int NOT NULL, tenant_id int NOT NULL, total int NOT NULL, body text,
    PRIMARY KEY (customer_id, tenant_id, total), FOREIGN KEY (customer_id, tenant_id) REFERENCES typed ON DELETE CASCADE) PARTITION BY RANGE (total);
CREATE TABLE events_low (body text, total int NOT NULL, tenant_id int NOT NULL, customer_id int NOT NULL);
ALTER TABLE events_low ALTER body SET STORAGE EXTERNAL;
ALTER TABLE events ATTACH PARTITION events_low FOR VALUES FROM (0) TO (2);
CREATE TABLE events_high PARTITION OF events DEFAULT PARTITION BY HASH (customer_id);
CREATE TABLE events_even PARTITION OF events_high FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE "Billing ""EU""".events_odd PARTITION OF events_high FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON events (tenant_id);
CREATE TABLE event_notes (customer_id int NOT NULL, tenant_id int NOT NULL, total int NOT NULL,
    FOREIGN KEY (customer_id, tenant_id, total) REFERENCES events ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO events SELECT n, n % 5, 0, repeat(md5(n::text), 200) FROM generate_series(1, 40) AS n;
INSERT INTO event_notes SELECT customer_id, tenant_id, total FROM events;

-- Deferrable constraints, whose values two rows can swap.
CREATE TABLE ranks (customer_id int NOT NULL, tenant_id int NOT NULL, rank int, label text, PRIMARY KEY (customer_id, rank) DEFERRABLE);
CREATE TABLE seats (id int PRIMARY KEY, customer_id int NOT NULL, tenant_id int NOT NULL, seat int, UNIQUE (customer_id, seat) DEFERRABLE INITIALLY DEFERRED);
INSERT INTO ranks SELECT n, n % 5, rank, 'label ' || rank FROM generate_series(1, 40) AS n, generate_series(1, 2) AS rank;
INSERT INTO seats SELECT 2 * customer_id + rank, customer_id, tenant_id, rank FROM ranks;

-- Other names for the keys, and a table that has no new key.
CREATE TABLE tenants (id int PRIMARY KEY, owner_id int NOT NULL, total int);
CREATE TABLE customers (customer_id int PRIMARY KEY, total int);
INSERT INTO tenants SELECT n, n, 0 FROM generate_series(1, 4) AS n;
INSERT INTO customers SELECT n, 0 FROM generate_series(1, 40) AS n;
