CREATE TABLE currencies (code text PRIMARY KEY);

-- Not in the default search_path.
CREATE SCHEMA app;
CREATE TYPE app.mood AS ENUM ('sad', 'happy');
CREATE TYPE app.rating AS (moods app.mood[], points integer);
CREATE TABLE app.notes (
    id bigserial PRIMARY KEY,
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    moods app.mood[],
    rating app.rating,
    created timestamptz NOT NULL DEFAULT '2020-01-01 00:00Z',
    UNIQUE (customer_id, tenant_id, account_id)
);
