package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

type rating struct {
	Moods  []string
	Points int32
}

type review struct {
	Mood   string
	Moods  []string
	Rating rating
}

func TestRun_UserDefinedTypes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, targetShardCount, router.Options{})
	expected := review{Mood: "sad", Moods: []string{"happy", "sad"}, Rating: rating{Moods: []string{"happy"}, Points: 3}}
	var conns []*pgx.Conn
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec} {
		config := c.buildConfig(c.address)
		config.DefaultQueryExecMode = mode
		conn := c.connectWith(config)
		types, err := conn.LoadTypes(t.Context(), []string{"mood", "_mood", "score", "rating"})
		require.NoError(t, err)
		conn.TypeMap().RegisterTypes(types)
		conns = append(conns, conn)
	}
	requireRoundTrip := func(tenantID int64) {
		for _, conn := range conns {
			for shardIndex := range 2 {
				_, err := conn.CopyFrom(t.Context(), pgx.Identifier{"reviews"}, []string{"customer_id", "tenant_id", "mood", "moods", "rating"},
					pgx.CopyFromRows([][]any{{c.findCustomer(shardIndex), tenantID, expected.Mood, expected.Moods, expected.Rating}}))
				require.NoError(t, err)
			}
			rows, _ := conn.Query(t.Context(), "SELECT mood, moods, rating FROM reviews WHERE moods = $1 AND rating = $2::rating AND tenant_id = $3",
				expected.Moods, expected.Rating, tenantID)
			reviews, err := pgx.CollectRows(rows, pgx.RowToStructByPos[review])
			require.NoError(t, err)
			require.NotEmpty(t, reviews)
			for _, actual := range reviews {
				require.Equal(t, expected, actual)
			}

			// The catalogs agree with the descriptions, on whichever shard a new session reads them.
			field, other := rows.FieldDescriptions()[1], c.openConnection()
			require.Equal(t, []string{"_mood"}, queryColumn[string](t, other, "SELECT typname::text FROM pg_type WHERE oid = $1", field.DataTypeOID))
			require.Equal(t, []uint32{field.DataTypeOID}, queryColumn[uint32](t, other,
				"SELECT atttypid FROM pg_attribute WHERE attrelid = $1 AND attnum = 4", pgx.QueryExecModeSimpleProtocol, field.TableOID))
		}
	}
	requireRoundTrip(1)
	c.startMove()
	tenantID := c.listTenants(2)[1]
	c.freezeTenant(tenantID).commitCut()
	requireRoundTrip(tenantID)
}
