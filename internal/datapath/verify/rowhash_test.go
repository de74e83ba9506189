package verify

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// similarValuesSQL creates tables of two rows that a client can tell apart, although an encoding or an equality operator cannot.
const similarValuesSQL = `
	CREATE DOMAIN document AS xml; CREATE TYPE envelope AS (documents document[]);
	CREATE TABLE similar_xml (value) AS VALUES (xml '<a/>'), ('<?xml version="1.0"?><a/>');
	CREATE TABLE similar_nested AS SELECT ARRAY[ROW(ARRAY[value])::envelope] FROM similar_xml;
	CREATE TABLE similar_bounds AS VALUES ('{<a/>}'::xml[]), ('[0:0]={<a/>}');
	CREATE TABLE similar_null_element AS VALUES ('{NULL}'::xml[]), ('{"NULL"}');
	CREATE TABLE similar_null_composite AS VALUES (NULL::envelope), ('()');
	CREATE TABLE similar_tsquery AS VALUES (tsquery '(a & b) & c'), ('a & (b & c)');
	CREATE TABLE similar_numeric AS VALUES (1.0), (1.00);
	CREATE TABLE similar_zero AS VALUES (float8 '0'), ('-0');
	CREATE TABLE similar_interval AS VALUES (interval '1 day'), ('24 hours');
	CREATE TABLE similar_citext AS VALUES (citext 'a'), ('A');
	CREATE FUNCTION get_rate() RETURNS int IMMUTABLE RETURN 19;
	CREATE TABLE similar_generated (id int, rate int GENERATED ALWAYS AS (get_rate()) STORED);
	INSERT INTO similar_generated VALUES (1);
	CREATE OR REPLACE FUNCTION get_rate() RETURNS int IMMUTABLE RETURN 21;
	INSERT INTO similar_generated VALUES (1);`

func TestFormatRowHash(t *testing.T) {
	t.Parallel()
	var hashesByTable sync.Map
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		conn := postgrestest.StartServer(t).Connect(t)
		_, err := conn.Exec(t.Context(), "SET LOCAL search_path = public;"+postgrestest.TypesSQL+similarValuesSQL)
		require.NoError(t, err)
		require.NoError(t, fence.InstallSchema(t.Context(), conn, &shardmap.Map{Current: &shardmap.Layout{Shards: []string{"only"}}}, "only"))
		tables, err := introspect.ReadTables(t.Context(), conn, nil)
		require.NoError(t, err)
		for _, table := range tables {
			name := table.FormatName()
			verification := &shardmap.Verification{OldestServerVersion: postgres.MinMajorVersion}
			query := fmt.Sprintf("SELECT %s FROM %s ORDER BY 1", formatRowHash(&table, name, verification), name)
			rows, _ := conn.Query(t.Context(), query)
			hashes, err := pgx.CollectRows(rows, pgx.RowTo[int64])
			require.NoError(t, err)
			if strings.HasPrefix(table.Name, "similar_") {
				require.NotEqual(t, hashes[0], hashes[1], name)
			}
			expected, _ := hashesByTable.LoadOrStore(name, hashes)
			require.Equal(t, expected, hashes, "table %s on two versions", name)
		}
	})
}
