package sqlroute_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestPlan_Route_InsertsByTheStoredKey(t *testing.T) {
	t.Parallel()
	ctx, conn := t.Context(), postgrestest.StartServer(t).Connect(t)
	const numberPattern = `-?[0459]{1,6}(\.[0459]{0,6})?`
	for _, test := range []struct {
		keyType           keyspace.Type
		oid               uint32
		typeName, pattern string
	}{
		{keyspace.TypeText, pgtype.VarcharOID, "character varying(4)", `[aé]{0,4} {0,6}`},
		{keyspace.TypeNumeric, pgtype.NumericOID, "numeric(12,2)", numberPattern},
		{keyspace.TypeNumeric, pgtype.NumericOID, "numeric(12,0)", numberPattern},
		{keyspace.TypeNumeric, pgtype.NumericOID, "numeric(12,-2)", numberPattern},
		{keyspace.TypeTimestamp, pgtype.TimestampOID, "timestamp(0) without time zone", datePattern + clockPattern},
		{keyspace.TypeTimestampTZ, pgtype.TimestamptzOID, "timestamp(2) with time zone", datePattern + clockPattern + offsetPattern},
	} {
		column := catalog.Column{Name: "k", KeyType: test.keyType, TypeName: test.typeName, BuiltInTypeOID: test.oid}
		shardMap := createWideMap(t, []catalog.Table{{Schema: "public", Name: "items", Columns: []catalog.Column{column}}}, "k")
		idSQL := fmt.Sprintf("SELECT %s FROM (SELECT $1::text::%s AS k) AS stored",
			shardMap.Current.TableKeys[`"public"."items"`].FormatIDExpression(""), test.typeName)
		rapid.Check(t, func(t *rapid.T) {
			text := rapid.StringMatching(test.pattern).Draw(t, "text")
			var id int64
			require.NoError(t, conn.QueryRow(ctx, idSQL, pgx.QueryExecModeExec, text).Scan(&id))
			route, err := routeStatement(shardMap, "INSERT INTO items VALUES ($1)", createTextRequest(text))
			require.NoError(t, err)
			require.Equal(t, []string{findShard(shardMap.Current, uint64(id))}, listShards(route), test.typeName)
		})
	}
}
