-- The durable state of a shard's reader, besides its slot. fence.FormatVersion covers it.

-- The newest generation of each move. A destination that was absent at its start begins it from this record.
CREATE TABLE IF NOT EXISTS pgrekey.outgoing_generation (
    layout_id integer PRIMARY KEY,
    generation bigint NOT NULL,
    -- A shufflepb.BeginGenerationRequest without its stream, or null if only the number is known.
    begin_request bytea
);

-- The changes of absent and slow destinations, which the slot no longer retains.
-- A row has all changes of its destination after the first position, up to the second.
CREATE TABLE IF NOT EXISTS pgrekey.spool (
    slot_name text NOT NULL,
    destination text NOT NULL,
    from_lsn bigint NOT NULL,
    from_ordinal bigint NOT NULL,
    to_lsn bigint NOT NULL,
    to_ordinal bigint NOT NULL,
    byte_count bigint NOT NULL,
    changes bytea[]
);
ALTER TABLE pgrekey.spool ALTER changes SET STORAGE EXTERNAL;
CREATE INDEX spool_position ON pgrekey.spool (destination, to_lsn, to_ordinal);
