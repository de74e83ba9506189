-- One object of many kinds, added to the example schema. Some contain text that looks like the structure of a dump.
CREATE ROLE "Clerk's" LOGIN PASSWORD 'test password' CONNECTION LIMIT 50;
CREATE ROLE readers;
GRANT readers TO "Clerk's" WITH ADMIN OPTION;
ALTER ROLE "Clerk's" SET search_path = "Billing", public;
ALTER ROLE "Clerk's" IN DATABASE app SET work_mem = '8MB';
ALTER DATABASE app SET TimeZone = 'Asia/Tokyo';
GRANT CREATE ON DATABASE app TO readers;
REVOKE TEMPORARY ON DATABASE app FROM PUBLIC;

CREATE SCHEMA "Billing" AUTHORIZATION "Clerk's";
CREATE TYPE mood AS ENUM ('low', E'back\\slash');
CREATE DOMAIN tenant AS bigint CHECK (VALUE > 0);
CREATE TABLE "Billing"."Odd; Type: X" (
    id integer GENERATED ALWAYS AS IDENTITY (INCREMENT 5),
    dropped integer,
    tenant_id tenant,
    token uuid NOT NULL DEFAULT gen_random_uuid() CONSTRAINT token_key UNIQUE,
    "price$a$" mood,
    doubled integer GENERATED ALWAYS AS (id * 2) STORED,
    label text DEFAULT E'\nCREATE DATABASE other;\nSET work_mem = 1;\n',
    period int4range,
    EXCLUDE USING gist (period WITH &&)
) WITH (fillfactor = 80);
ALTER TABLE "Billing"."Odd; Type: X" DROP dropped, OWNER TO "Clerk's", REPLICA IDENTITY USING INDEX token_key, CLUSTER ON token_key;
CREATE UNIQUE INDEX by_label ON "Billing"."Odd; Type: X" (lower(label), tenant_id) INCLUDE (doubled) WHERE id > 0;
COMMENT ON INDEX "Billing".by_label IS E'first\n--\n-- Name: x; Type: INDEX; Schema: a; Owner: b\n--\n\\unrestrict key\n';

CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $body$
BEGIN
-- It's a comment with $$ in it.
SET work_mem = '5MB';
    NEW.updated_at := now();
    RETURN NEW;
END $body$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE FUNCTION reset_totals() RETURNS void BEGIN ATOMIC UPDATE invoices SET total = 0; UPDATE invoice_lines SET amount = 0; END;
-- Depends on the primary key, so pg_dump completes it in the post-data section.
CREATE VIEW statuses AS SELECT id, status FROM invoices GROUP BY id;
CREATE STATISTICS accounts ON tenant_id, account_id FROM invoices;
ALTER TABLE invoices ADD CONSTRAINT has_total CHECK (total >= 0) NOT VALID, ENABLE ROW LEVEL SECURITY;
CREATE POLICY positive ON invoices TO readers USING (total > 0);
CREATE PUBLICATION feed FOR TABLE invoices;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO readers;
GRANT SELECT ON invoices TO "Clerk's" WITH GRANT OPTION;
SET ROLE "Clerk's";
GRANT SELECT ON invoices TO readers;
RESET ROLE;
