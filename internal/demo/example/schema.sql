-- The schema of an invoicing service. It can be sharded by
-- customer_id or by (tenant_id, account_id), with currencies as a reference table.

CREATE TABLE currencies (
    code text PRIMARY KEY,
    name text NOT NULL DEFAULT ''
);

INSERT INTO currencies (code, name) VALUES
    ('EUR', 'Euro'),
    ('GBP', 'Pound sterling'),
    ('JPY', 'Yen'),
    ('USD', 'US dollar');

CREATE TABLE invoices (
    id bigserial PRIMARY KEY,
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    number bigint NOT NULL DEFAULT 0,
    currency text NOT NULL DEFAULT 'USD' REFERENCES currencies (code),
    status text NOT NULL DEFAULT 'draft',
    total bigint NOT NULL DEFAULT 0,
    version bigint NOT NULL DEFAULT 0,
    created_at timestamptz NOT NULL DEFAULT now(),
    updated_at timestamptz NOT NULL DEFAULT now(),
    body text NOT NULL DEFAULT '',
    details jsonb,
    -- Referenced by invoice_lines. It also serves as the row identity during a move.
    CONSTRAINT invoices_identity_key UNIQUE (id, customer_id, tenant_id, account_id)
);

CREATE INDEX invoices_account_index ON invoices (tenant_id, account_id, id);

CREATE TABLE invoice_lines (
    id bigserial PRIMARY KEY,
    invoice_id bigint NOT NULL,
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    description text NOT NULL DEFAULT '',
    amount bigint NOT NULL DEFAULT 0,
    -- Includes the columns of both keys, so a line is on the shard of its invoice in both layouts.
    CONSTRAINT invoice_lines_invoice_fkey FOREIGN KEY (invoice_id, customer_id, tenant_id, account_id)
        REFERENCES invoices (id, customer_id, tenant_id, account_id) ON DELETE CASCADE ON UPDATE CASCADE
);

CREATE INDEX invoice_lines_invoice_index ON invoice_lines (invoice_id);
