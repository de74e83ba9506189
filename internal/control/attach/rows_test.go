package attach_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

func TestInspector_CheckRows_FindsOmittedShards(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	conn := server.Connect(t)
	_, err := conn.Exec(t.Context(), "CREATE TABLE public.items (id bigint); CREATE SCHEMA pgrekey;"+keyspace.FunctionsSQL)
	require.NoError(t, err)
	tables, err := introspect.ReadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	reader, err := shardconn.OpenReader(t.Context(), conn, shardconn.Standbys{})
	require.NoError(t, err)
	defer reader.Close(t.Context())
	for _, function := range []keyspace.FunctionName{
		keyspace.FunctionModulo, keyspace.FunctionPartitionHash, keyspace.FunctionCRC32, keyspace.FunctionSignedMurmur3,
	} {
		createLayout := func(shardCount int) *shardmap.Layout {
			layout, err := placement.CreateUniformLayout(1, shardCount, []string{"id"}, tables)
			require.NoError(t, err)
			require.NoError(t, placement.ApplyRule(layout, placement.ExistingRule{Function: function}))
			return layout
		}
		for _, test := range []struct{ realCount, listedCount, reportedCount int }{
			{1, 1, 0}, {2, 2, 0}, {6, 6, 0}, {2, 1, 2}, {7, 1, 7}, {4, 2, 4}, {6, 2, 6},
		} {
			placed := createLayout(test.realCount)
			shard := placed.Shards[0]
			_, err := conn.Exec(t.Context(),
				"TRUNCATE public.items; INSERT INTO public.items SELECT id FROM generate_series(-300, 300) AS id WHERE "+
					fencesql.FormatPlacementCondition(placed, shard, tables[0].FormatName(), "")+" UNION ALL SELECT NULL")
			require.NoError(t, err)
			inspector := attach.NewInspector(server.Connector, postgrestest.Database)
			_, err = inspector.CheckRows(t.Context(), reader, createLayout(test.listedCount), shard, true)
			require.NoError(t, err)
			if test.reportedCount == 0 {
				require.NoError(t, inspector.GetRefusal(), "%s %v", function, test)
			} else {
				require.ErrorContains(t, inspector.GetRefusal(), fmt.Sprintf("in one bucket of %d,", test.reportedCount), "%s %v", function, test)
			}
		}
	}
}
