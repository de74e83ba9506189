package sqlroute_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const (
	datePattern   = `(000[1-9]|1582|19[0-9]{2}|20[0-9]{2}|9999)-(0[1-9]|1[0-2])-(0[1-9]|1[0-9]|2[0-8])`
	clockPattern  = `[ T]([01][0-9]|2[0-3]):[0-5][0-9](:[0-5][0-9](\.[0-9]{1,6})?)?`
	offsetPattern = `(Z|[+-](0[0-9]|1[0-5])(:?[0-5][0-9])?)`
)

// keyTextCases has, for each type, a pattern of the text that is routed, and text that must go to every shard.
var keyTextCases = []struct {
	keyType       keyspace.Type
	oid           uint32
	name, pattern string
	uninterpreted []string
}{
	{keyspace.TypeCharacter, pgtype.BPCharOID, "bpchar", `[a é]{0,6}`, nil},
	{keyspace.TypeBytea, pgtype.ByteaOID, "bytea", `\\x([0-9a-fA-F]{2}){0,20}|[a-z é]{0,20}`, []string{`\000`, `\x0`, `\x00 01`}},
	{keyspace.TypeBoolean, pgtype.BoolOID, "boolean", `t|TRUE|False|f|0|1|on|off|yes|no`, []string{"tr", ""}},
	{keyspace.TypeNumeric, pgtype.NumericOID, "numeric", `[+-]?([019]{1,30}(\.[019]{0,30})?|\.[019]{1,9})`,
		[]string{"1e3", "NaN", ".", "-", "1_0"}},
	{keyspace.TypeDate, pgtype.DateOID, "date", datePattern + `(` + clockPattern + offsetPattern + `?| ` + offsetPattern + `)?`,
		[]string{"today", "01-02-2020", "2020-02-30", "2020-01-01-05"}},
	{keyspace.TypeTimestamp, pgtype.TimestampOID, "timestamp", datePattern + `(` + clockPattern + offsetPattern + `?)?`,
		[]string{"2020-01-01 24:00", "2020-01-01 00:00:00.1234567", "2020-01-01 00:00:60"}},
	{keyspace.TypeTimestampTZ, pgtype.TimestamptzOID, "timestamptz", datePattern + `(` + clockPattern + ` ?| )` + offsetPattern,
		[]string{"2020-01-01 10:00", "2020-01-01 10:00 EST"}},
}

func createItemsMap(t testing.TB, keyType keyspace.Type) *shardmap.Map {
	return createWideMap(t, []catalog.Table{{Schema: "public", Name: "items", Columns: []catalog.Column{{Name: "k", KeyType: keyType}}}}, "k")
}

func TestPlan_Route_FindsTheShardOfEveryKeyType(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		ctx, conn := t.Context(), postgrestest.StartServer(t).Connect(t)
		executeSQL(t, conn, "SET TimeZone = 'Asia/Kathmandu'; SET DateStyle = 'German, DMY'")
		for _, test := range keyTextCases {
			shardMap := createItemsMap(t, test.keyType)
			idSQL := fmt.Sprintf("SELECT %s, k FROM (SELECT $1::%s AS k) s",
				shardMap.Current.TableKeys[`"public"."items"`].FormatIDExpression(""), test.name)
			rapid.Check(t, func(t *rapid.T) {
				text := rapid.StringMatching(test.pattern).Draw(t, "text")
				reply := conn.PgConn().ExecParams(ctx, idSQL, [][]byte{append([]byte{}, text...)}, nil, nil, []int16{pgtype.BinaryFormatCode}).Read()
				require.NoError(t, reply.Err)
				id, value := binary.BigEndian.Uint64(reply.Rows[0][0]), reply.Rows[0][1]
				hash, err := test.keyType.HashBinary(value)
				require.NoError(t, err)
				require.Equal(t, id, hash)
				for operand, request := range map[string]sqlroute.Request{
					"$1": createTextRequest(text), "($1)": createBinaryRequest(test.oid, value), "(($1))": createBinaryRequest(0, value),
					"'" + text + "'": {},
				} {
					route, err := routeStatement(shardMap, "SELECT FROM items WHERE k = "+operand, request)
					require.NoError(t, err)
					require.Equal(t, []string{findShard(shardMap.Current, id)}, listShards(route), operand)
				}
			})
			for _, text := range test.uninterpreted {
				route, err := routeStatement(shardMap, "SELECT FROM items WHERE k = "+sqltext.QuoteLiteral(text), sqlroute.Request{})
				require.NoError(t, err)
				require.Len(t, route.Targets, shardmap.MaxShardCount, text)
			}
		}
	})
}

func TestPlan_Route_ComparesKeysOfOtherTypes(t *testing.T) {
	t.Parallel()
	findShards := func(keyType keyspace.Type, operand string, request sqlroute.Request) []string {
		route, err := routeStatement(createItemsMap(t, keyType), "SELECT FROM items WHERE k = "+operand, request)
		require.NoError(t, err)
		return listShards(route)
	}
	for keyType, equalOperands := range map[keyspace.Type][]string{
		keyspace.TypeNumeric: {"5", "5.00", "'5.0'", "5::bigint", "'5'::numeric"}, keyspace.TypeBoolean: {"true", "'t'::boolean"},
		keyspace.TypeCharacter: {"'a'", "'a  '"}, keyspace.TypeTimestampTZ: {"'2020-01-01 01:00+01'", "timestamptz '2020-01-01T00:00:00Z'"},
	} {
		expected := findShards(keyType, equalOperands[0], sqlroute.Request{})
		require.Len(t, expected, 1)
		for _, operand := range equalOperands {
			require.Equal(t, expected, findShards(keyType, operand, sqlroute.Request{}), operand)
		}
	}
	// Each of these comparisons converts the column, so the parameter says nothing about its hash.
	for keyType, typeOID := range map[keyspace.Type]uint32{keyspace.TypeNumeric: pgtype.Float8OID, keyspace.TypeText: pgtype.BPCharOID} {
		require.Len(t, findShards(keyType, "$1", sqlroute.Request{Values: [][]byte{[]byte("1")}, TypeOIDs: []uint32{typeOID}}),
			shardmap.MaxShardCount)
	}
	require.Len(t, findShards(keyspace.TypeDate, "timestamptz '2020-01-01 00:00Z'", sqlroute.Request{}), shardmap.MaxShardCount)
}

func FuzzPlan_Route_KeyValue(f *testing.F) {
	var shardMaps []*shardmap.Map
	for index, test := range keyTextCases {
		shardMaps = append(shardMaps, createItemsMap(f, test.keyType))
		for _, text := range append(test.uninterpreted, "2020-01-01T10:00:00.5+05:45", "-1.50", "\x00\x01\x00\x00\x00\x00\x00\x00\x00\x05") {
			f.Add(uint8(index), []byte(text), false)
			f.Add(uint8(index), []byte(text), true)
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, value []byte, isBinary bool) {
		request := createTextRequest(string(value))
		if isBinary {
			request = createBinaryRequest(0, value)
		}
		route, err := routeStatement(shardMaps[int(index)%len(shardMaps)], "SELECT FROM items WHERE k = $1", request)
		require.NoError(t, err)
		require.Contains(t, []int{1, shardmap.MaxShardCount}, len(route.Targets))
	})
}
