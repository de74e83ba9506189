CREATE TYPE priority AS ENUM ('urgent', 'high', 'low');
ALTER TYPE priority ADD VALUE 'normal' BEFORE 'low';
CREATE DOMAIN quantity AS integer;
CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);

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

CREATE VIEW paid_invoices (number, amount) AS SELECT id, total, customer_id, tenant_id, account_id FROM invoices WHERE is_paid;
CREATE VIEW large_invoices AS SELECT number, amount FROM paid_invoices WHERE amount > 0;
CREATE VIEW invoice_totals AS SELECT i.id, i.customer_id, l.total FROM invoices i LEFT JOIN lines l USING (customer_id, tenant_id, account_id);
CREATE VIEW customer_totals AS SELECT customer_id, sum(total) FROM invoices GROUP BY 1;
CREATE MATERIALIZED VIEW stored_totals AS TABLE customer_totals;

CREATE FUNCTION add_tax(amount bigint) RETURNS bigint IMMUTABLE RETURN amount * 2;
CREATE FUNCTION get_rate(text) RETURNS integer STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT rate FROM currencies WHERE code = $1); END';
CREATE FUNCTION count_lines(invoices) RETURNS bigint STABLE RETURN (SELECT count(*) FROM lines WHERE invoice_id = $1.id);
CREATE FUNCTION has_lines(invoices) RETURNS boolean STABLE LANGUAGE sql AS 'SELECT Count_Lines /* indirect */ ($1) > 0';
CREATE FUNCTION run_sql(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
CREATE FUNCTION get_last_id() RETURNS bigint RETURN lastval();
CREATE FUNCTION create_table() RETURNS void LANGUAGE sql AS 'SELECT 1 INTO TEMPORARY created';
CREATE FUNCTION read_partition() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public."stored_totals"';
CREATE FUNCTION cardinality(invoices) RETURNS bigint STABLE RETURN count_lines($1);
CREATE AGGREGATE multiply(bigint) (SFUNC = int8mul, STYPE = bigint);
CREATE VIEW line_counts AS SELECT count_lines(invoices) FROM invoices;
