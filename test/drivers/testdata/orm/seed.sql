-- Customer N has two accounts, a subscription for each, and the six invoices from 6N - 5 to 6N. Customers above 44 have no invoice.
INSERT INTO currencies VALUES ('EUR', 'Euro'), ('GBP', 'Pound sterling'), ('USD', 'US dollar');
INSERT INTO tenants SELECT n, 'tenant' || to_char(n, 'FM00') FROM generate_series(1, 12) n;
INSERT INTO tags VALUES (1, 'disputed'), (2, 'exported'), (3, 'priority');
INSERT INTO plans VALUES (1, 'starter', 9), (2, 'team', 49.5), (3, 'business', 199), (4, 'legacy', 5);

INSERT INTO customers (id, tenant_id, email, name, country, balance, metadata, deleted_at, created_at)
SELECT n, 1 + n % 12, 'billing' || n || '@example.com', 'Customer ' || to_char(n * 29 % 49, 'FM00'),
    ('{US,DE,GB,FR,JP}'::text[])[1 + n % 5],
    n * 37 % 101, jsonb_build_object('tier', ('{gold,silver,bronze}'::text[])[1 + n % 3], 'seats', n % 7),
    CASE WHEN n % 11 = 0 THEN timestamptz '2024-06-01Z' END, timestamptz '2023-01-01Z' + n * interval '171 hours'
FROM generate_series(1, 48) n;

INSERT INTO accounts
SELECT md5(c.id || kind)::uuid, c.id, c.tenant_id, kind, ('{EUR,GBP,USD}'::text[])[1 + (c.id + length(kind)) % 3]
FROM customers c, unnest('{main,other}'::text[]) kind;

INSERT INTO subscriptions
SELECT n, customer_id, tenant_id, id, 1 + n % 3, ('{active,active,trial,canceled,active}'::text[])[1 + n % 5], 1 + n % 4
FROM accounts, LATERAL (SELECT 2 * customer_id - (name = 'main')::integer AS n) ids;

INSERT INTO invoices
SELECT n, customer_id, tenant_id, account_id, CASE WHEN n % 7 <> 0 THEN id END, 'INV' || to_char(n, 'FM0000'),
    ('{paid,open,paid,draft,void}'::text[])[1 + n % 5], n * 7919 % 100003 / 100.0, date '2024-01-01' + (n * 13 % 331)::integer
FROM subscriptions, generate_series(3 * id - 2, 3 * id) n WHERE customer_id <= 44;

INSERT INTO invoice_lines
SELECT 3 * id + n, customer_id, tenant_id, account_id, id, ('{seats,storage,support}'::text[])[1 + n],
    1 + (id + n) % 5, (id * 31 + n * 17) % 400 / 4.0
FROM invoices, generate_series(0, id % 4 - 1) n;

INSERT INTO payments
SELECT md5(id || '/' || n)::uuid, customer_id, tenant_id, account_id, id, ('{card,transfer,wallet}'::text[])[1 + (id + n) % 3], total / 2,
    (issued_on + n * 9 + time '10:30') AT TIME ZONE 'UTC'
FROM invoices, generate_series(1, 1 + id::integer % 2) n WHERE status = 'paid';

INSERT INTO invoice_tags SELECT 3 * i.id + t.id, customer_id, tenant_id, account_id, i.id, t.id
    FROM invoices i, tags t WHERE i.id % (3 + 2 * t.id) = 0;

INSERT INTO jobs
SELECT id, customer_id, tenant_id, account_id, ('{email,export,webhook,cleanup,retry,report,sync}'::text[])[1 + id % 7], id * 5 % 11
    FROM invoices WHERE id <= 84;
