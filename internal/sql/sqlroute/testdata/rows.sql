-- Deterministic rows with repeated values, NULLs and the extreme values of each type.
DELETE FROM currencies; DELETE FROM tenants; DELETE FROM invoices; DELETE FROM lines;
INSERT INTO currencies VALUES ('EUR', 1), ('USD', 2), ('JPY', 3), ('XXX', 4);
INSERT INTO tenants SELECT 't' || n, 'plan' || n % 2 FROM generate_series(0, 6) AS n;
INSERT INTO invoices SELECT n, nullif(n % 7, 6), nullif('t' || n % 5, 't4'), nullif(n % 4, 3), nullif(n * 37 % 101 - 50, 0),
    (ARRAY['EUR', 'USD', 'JPY', 'GBP'])[1 + n % 4],
    CASE WHEN n % 3 = 0 THEN (ARRAY[0, 0.00, 1, 1.0, -1, -1.00001, 10000, 0.0001, -0.0001, 1e30, -1e30, NULL, 'NaN', 'Infinity', '-Infinity'])[1 + n / 3 % 15]
         ELSE (n * 7919 % 1013 - 500) / 7::numeric END,
    (ARRAY['0', '-0', '1.5', '-2.25', '1e300', '-1e-300', 'NaN', 'Infinity', '-Infinity', NULL, '0.125']::float8[])[1 + n % 11],
    (n * 13 % 17 - 8) / 4.0, nullif(n % 3, 2) = 1,
    CASE n % 19 WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity' ELSE date '1999-12-01' + n * 31 % 97 END,
    timestamp '1999-12-31' + n * 17 % 50 * interval '1 hour', timestamptz '2000-01-01 00:00Z' - n * 11 % 43 * interval '1 day',
    make_interval(months => n % 3 - 1, days => n * 7 % 61 - 30, hours => n * 5 % 49 - 24),
    md5((n % 40)::text)::uuid, substr('\x0000ff00010000ff'::bytea, 1 + n % 5, n % 4),
    (ARRAY['a', 'A', 'a ', 'ab', '', 'é', 'z', '😀', NULL, 'B', 'a''b'])[1 + n * 3 % 11], (ARRAY['a', 'a b', e'a\t', 'b'])[1 + n * 3 % 4],
    (ARRAY['low', 'urgent', NULL, 'normal', 'high']::priority[])[1 + n * 2 / 3 % 5], n * 5 % 23 - 9, md5(n::text), jsonb_build_object('n', n % 6)
FROM generate_series(1, 150) AS n;
INSERT INTO lines SELECT id * 10 + n, id, customer_id, tenant_id, account_id, id % 9 + n FROM invoices, generate_series(1, 2) AS n WHERE id % 3 >= n;
-- Lines with keys that no invoice has.
INSERT INTO lines SELECT 5000 + n, n, n % 9, 't' || n % 7, n % 5, n FROM generate_series(1, 30) AS n;
ANALYZE currencies, tenants, invoices, lines;
