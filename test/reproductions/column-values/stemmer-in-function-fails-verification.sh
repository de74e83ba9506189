#!/usr/bin/env bash
# Needs version 15 in OLD_POSTGRES_BIN and version 18 in POSTGRES_BIN.
# Trigger: a stored column calls the English stemmer through a user's function. The stem of "added" is 'ad' on version 15 and 'add' on 18.
# Expected: the plan refuses the column, or `reshard verify` passes. Actual: the row differs between the layouts.
# WITHOUT_TRIGGER=1 stores a word with one stem in both versions.
. "$(dirname "$0")/../lib.sh"
word=added
[[ ! ${WITHOUT_TRIGGER:-} ]] || word=charged
POSTGRES_BIN=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin} start_server 0
attach_servers 0 <<SQL
CREATE FUNCTION stem_words(body text) RETURNS tsvector LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN to_tsvector(''english'', body); END';
CREATE TABLE notes (customer_id bigint, tenant_id bigint, body text, words tsvector GENERATED ALWAYS AS (stem_words(body)) STORED,
    PRIMARY KEY (customer_id, tenant_id));
INSERT INTO notes VALUES (1, 1, '$word');
SQL
start_move --shards 1
assert_pgrekey reshard verify
