#!/usr/bin/env bash
# Trigger: definitions compare citext as text or as citext through operators that their text does not show, beside overloads of built-in functions.
# Expected: each has the same result after a move. Actual: a refusal, and without the overloads USING and IN compare citext on the new shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster --shards 1 --reference-table names <<'SQL'
CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions; CREATE EXTENSION hstore;
CREATE FUNCTION extensions.round(float8, int) RETURNS numeric IMMUTABLE RETURN 100;
CREATE FUNCTION extensions.to_jsonb(int) RETURNS jsonb IMMUTABLE RETURN '100'::jsonb;
CREATE TABLE users (customer_id int, tenant_id int, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE names (id int PRIMARY KEY, name extensions.citext, tags hstore DEFAULT '');
INSERT INTO names VALUES (1, 'ann'), (2, 'Ann');
CREATE VIEW dumped_as_rule AS SELECT a.id, a.tags FROM names a JOIN names b USING (name) GROUP BY a.id, b.id;
CREATE VIEW two_extensions AS SELECT a.id FROM names a JOIN names b USING (name, tags);
CREATE VIEW subquery AS SELECT id FROM names WHERE name IN (SELECT name FROM names WHERE id = 1);
CREATE VIEW built_in_call AS SELECT to_jsonb(NULLIF(id, 0)) AS document FROM names WHERE id = 1;
CREATE FUNCTION count_pairs(names, varchar[]) RETURNS bigint RETURN (SELECT count(*) FROM names a JOIN names b USING (name));
SET search_path = public, extensions;
CREATE VIEW case_insensitive AS SELECT round(a.id::numeric, 1), CASE name WHEN 'ANN' THEN 1 END AS weight FROM names a JOIN names b USING (name);
SQL
query="SELECT (SELECT count(*) FROM dumped_as_rule), (SELECT count(*) FROM two_extensions), (SELECT count(*) FROM subquery),
    (TABLE built_in_call), count_pairs(NULL, NULL), (SELECT sum(weight * round) FROM case_insensitive)"
assert_sql "the results before the move" "2|2|1|1|2|6.0" "$query"
run_move --shards=1
assert_pgrekey reshard retire --yes
assert_sql "the results after the move" "2|2|1|1|2|6.0" "$query"
