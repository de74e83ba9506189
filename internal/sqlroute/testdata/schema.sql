CREATE TYPE priority AS ENUM ('urgent', 'high', 'low');
ALTER TYPE priority ADD VALUE 'normal' BEFORE 'low';
CREATE DOMAIN quantity AS integer;

CREATE TABLE currencies (code text PRIMARY KEY, rate integer NOT NULL);
-- Has no column of the old key and a prefix of the new key.
CREATE TABLE tenants (tenant_id text PRIMARY KEY, plan text);
CREATE TABLE invoices (
    id bigint PRIMARY KEY, customer_id bigint, tenant_id text, account_id integer, total bigint, currency text,
    price numeric, ratio float8, weight float4, is_paid boolean, due date, issued timestamp, created timestamptz,
    term interval, token uuid, digest bytea, note varchar(20), code char(4), priority priority, quantity quantity,
    title text COLLATE "C", details jsonb
);
CREATE TABLE lines (id bigint PRIMARY KEY, invoice_id bigint, customer_id bigint, tenant_id text, account_id integer, total bigint);
