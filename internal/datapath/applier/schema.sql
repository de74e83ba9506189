-- The durable state of a shard's applier. Every table changes in the same
-- transaction as the rows that it accounts for. fence.FormatVersion covers it.

-- One row for each source shard.
CREATE TABLE IF NOT EXISTS pgrekey.stream (
    source text PRIMARY KEY,
    -- The highest term of the source's replica group that has opened the stream.
    term bigint NOT NULL DEFAULT 0,
    generation bigint NOT NULL DEFAULT 0,
    -- A shufflepb.StreamState_Stage.
    stage integer NOT NULL DEFAULT 0,
    -- The position at which the generation's slot starts, and the ranges that it copies.
    start_lsn bigint NOT NULL DEFAULT 0,
    copied_ranges bytea,
    -- The watermark: every change up to here is applied or in the inbox.
    system_id text NOT NULL DEFAULT '',
    timeline integer NOT NULL DEFAULT 0,
    lsn bigint NOT NULL DEFAULT 0,
    ordinal bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 30);
-- That of the generation's shufflepb.BeginGenerationRequest.
ALTER TABLE pgrekey.stream ADD COLUMN IF NOT EXISTS start_transaction_id bigint NOT NULL DEFAULT 0;
-- True until the rows and changes of earlier generations are deleted.
ALTER TABLE pgrekey.stream ADD COLUMN IF NOT EXISTS is_purging boolean NOT NULL DEFAULT false;

-- The ranges whose follower rows differ from their owner's, as divergence.go explains. A unique index would make the applier wait.
CREATE TABLE IF NOT EXISTS pgrekey.divergent_range (range_index integer NOT NULL);

-- The scan that deletes the rows of earlier generations. It can be older than the deletions.
CREATE TABLE IF NOT EXISTS pgrekey.purge_progress (is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton), pass jsonb NOT NULL);
INSERT INTO pgrekey.purge_progress (pass) VALUES ('{}') ON CONFLICT DO NOTHING;

-- The heap blocks of each source table whose rows are loaded. Negative numbers stand for parts of a block (shufflepb/items.go).
CREATE TABLE IF NOT EXISTS pgrekey.copy_progress (
    source text,
    table_index integer,
    file_node oid NOT NULL,
    blocks int8multirange NOT NULL,
    byte_count bigint NOT NULL,
    PRIMARY KEY (source, table_index)
) WITH (fillfactor = 30);

-- Changes that arrived before their stream could apply them, in order of arrival.
-- The recent rows of the backfill precede them, with negative ids.
CREATE TABLE IF NOT EXISTS pgrekey.inbox (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    source text NOT NULL,
    byte_count bigint NOT NULL,
    change_count integer NOT NULL,
    changes bytea[] NOT NULL
);
-- 0 in format version 1.
ALTER TABLE pgrekey.inbox ADD COLUMN IF NOT EXISTS generation bigint NOT NULL DEFAULT 0;

-- Statements that run after the backfill, in order.
CREATE TABLE IF NOT EXISTS pgrekey.pending_ddl (
    ordinal integer PRIMARY KEY,
    -- An index is built before the inbox is drained; the others need consistent rows.
    is_index boolean NOT NULL,
    statement text NOT NULL
);
-- The position of the scan for lookup entries, in the row that stands for it.
ALTER TABLE pgrekey.pending_ddl ADD COLUMN IF NOT EXISTS lookup_scan jsonb;

-- The shard's part in the running verification, if there is one. Package verify maintains it.
CREATE TABLE IF NOT EXISTS pgrekey.verification (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    id bigint NOT NULL,
    -- While it is true, the applier adds a digest of each row that it changes.
    is_recording boolean NOT NULL DEFAULT true,
    scan_progress jsonb,
    comparison_progress jsonb
);

-- The digests of the rows that the shard follows, by digest.Interval.
CREATE TABLE IF NOT EXISTS pgrekey.digest_batch (
    first_hash bigint NOT NULL,
    end_hash bigint NOT NULL,
    digests bytea NOT NULL
);
ALTER TABLE pgrekey.digest_batch ALTER digests SET STORAGE EXTERNAL;
CREATE INDEX IF NOT EXISTS digest_batch_interval ON pgrekey.digest_batch (first_hash, end_hash);
