-- The durable state of a shard's applier. Every table changes in the same
-- transaction as the rows that it accounts for. fence.FormatVersion covers it.

-- One row for each source shard.
CREATE TABLE pgrekey.stream (
    source text PRIMARY KEY,
    -- The highest term of the source's replica group that has opened the stream.
    term bigint NOT NULL DEFAULT 0,
    generation bigint NOT NULL DEFAULT 0,
    -- A shufflepb.StreamState_Stage.
    stage integer NOT NULL DEFAULT 0,
    -- The position of the generation's first snapshot, and the ranges that it copies.
    start_lsn bigint NOT NULL DEFAULT 0,
    copied_ranges bytea,
    -- The watermark: every change up to here is applied or in the inbox.
    system_id text NOT NULL DEFAULT '',
    timeline integer NOT NULL DEFAULT 0,
    lsn bigint NOT NULL DEFAULT 0,
    ordinal bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 30);

-- The heap blocks of each source table whose rows are loaded.
CREATE TABLE pgrekey.copy_progress (
    source text,
    table_index integer,
    file_node oid NOT NULL,
    blocks int8multirange NOT NULL,
    byte_count bigint NOT NULL,
    PRIMARY KEY (source, table_index)
) WITH (fillfactor = 30);

-- Changes that arrived before their stream could apply them, in order of arrival.
CREATE TABLE pgrekey.inbox (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    source text NOT NULL,
    byte_count bigint NOT NULL,
    change_count integer NOT NULL,
    changes bytea[] NOT NULL
);

-- Statements that run after the backfill, in order.
CREATE TABLE pgrekey.pending_ddl (
    ordinal integer PRIMARY KEY,
    -- An index is built before the inbox is drained; the others need consistent rows.
    is_index boolean NOT NULL,
    statement text NOT NULL
);
