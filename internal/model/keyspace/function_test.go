package keyspace_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// functionInput is a PostgreSQL type that a Function accepts, and a generator of its values in binary format.
type functionInput struct {
	typeName string
	keyType  keyspace.Type
	values   *rapid.Generator[[]byte]
}

var (
	functionTexts  = rapid.Map(rapid.StringN(0, 30, -1), func(text string) string { return strings.ReplaceAll(text, "\x00", " ") })
	functionInputs = []functionInput{
		{"smallint", keyspace.TypeInteger, rapid.SliceOfN(rapid.Byte(), 2, 2)},
		{"integer", keyspace.TypeInteger, rapid.SliceOfN(rapid.Byte(), 4, 4)},
		{"bigint", keyspace.TypeInteger,
			rapid.Map(rapid.Int64(), func(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) })},
		{"varchar", keyspace.TypeText, rapid.Map(functionTexts, func(text string) []byte { return append([]byte{}, text...) })},
		{"uuid", keyspace.TypeUUID, rapid.SliceOfN(rapid.Byte(), 16, 16)},
	}
)

func drawBounds(t *rapid.T, keyType keyspace.Type) (bounds []string) {
	switch keyType {
	case keyspace.TypeInteger:
		for _, value := range slices.Compact(slices.Sorted(slices.Values(rapid.SliceOf(rapid.Int64()).Draw(t, "bounds")))) {
			bounds = append(bounds, strconv.FormatInt(value, 10))
		}
		return bounds
	case keyspace.TypeUUID:
		for _, value := range rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 16, 16)).Draw(t, "bounds") {
			bounds = append(bounds, uuid.UUID(value).String())
		}
	default:
		bounds = rapid.SliceOf(functionTexts).Draw(t, "bounds")
	}
	return slices.Compact(slices.Sorted(slices.Values(bounds)))
}

func queryWithBinaryValue(t *rapid.T, conn *pgx.Conn, query string, value []byte) string {
	result := conn.PgConn().ExecParams(t.Context(), query, [][]byte{value}, nil, []int16{pgx.BinaryFormatCode}, nil).Read()
	require.NoError(t, result.Err, query)
	return string(result.Rows[0][0])
}

func TestFunction_EqualsItsSQL(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	_, err := conn.Exec(t.Context(), "CREATE SCHEMA pgrekey; "+keyspace.FunctionsSQL)
	require.NoError(t, err)
	for _, name := range []keyspace.FunctionName{"partition_hash", "modulo", "crc32", "murmur3", "murmur3_signed", "range"} {
		for _, input := range functionInputs {
			if name == keyspace.FunctionModulo && input.keyType != keyspace.TypeInteger {
				continue
			}
			rapid.Check(t, func(t *rapid.T) {
				var encoding keyspace.Encoding
				var bounds []string
				bucketCount := rapid.IntRange(1, 16383).Draw(t, "bucketCount")
				if name == keyspace.FunctionRange {
					bounds = drawBounds(t, input.keyType)
					bucketCount = len(bounds) + 1
				} else if name != keyspace.FunctionModulo && name != keyspace.FunctionPartitionHash {
					encoding = rapid.SampledFrom([]keyspace.Encoding{"", "text", "big_endian", "little_endian"}).Draw(t, "encoding")
				}
				function, err := keyspace.NewFunction(name, input.keyType, bucketCount, encoding, bounds)
				require.NoError(t, err)
				key := keyspace.Key{Length: 1, Columns: []keyspace.Column{{Name: "key", Type: input.keyType, Function: function}}}
				query := fmt.Sprintf("SELECT %s FROM (SELECT $1::%s AS key) AS input", key.FormatIDExpression(""), input.typeName)
				for _, value := range [][]byte{nil, input.values.Draw(t, "value")} {
					hash, err := key.Columns[0].HashBinary(value)
					require.NoError(t, err)
					require.Equal(t, queryWithBinaryValue(t, conn, query, value), fmt.Sprint(key.ComputeID([]uint64{hash})), query)
				}
			})
		}
	}
}

func TestFunction_EqualsDeclarativePartitioning(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	for _, input := range functionInputs {
		_, err := conn.Exec(t.Context(), fmt.Sprintf("CREATE TABLE public.by_%s (key %[1]s) PARTITION BY HASH (key)", input.typeName))
		require.NoError(t, err)
		rapid.Check(t, func(t *rapid.T) {
			value, bucketCount := input.values.Draw(t, "value"), rapid.IntRange(1, 16383).Draw(t, "bucketCount")
			function, err := keyspace.NewFunction(keyspace.FunctionPartitionHash, input.keyType, bucketCount, "", nil)
			require.NoError(t, err)
			id, err := keyspace.Column{Type: input.keyType, Function: function}.HashBinary(value)
			require.NoError(t, err)
			require.Equal(t, "t", queryWithBinaryValue(t, conn,
				fmt.Sprintf("SELECT satisfies_hash_partition('public.by_%s'::regclass, %d, %d, $1::%[1]s)", input.typeName, bucketCount, id-1), value))
		})
	}
}

func TestFunction_HashInteger(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name           keyspace.FunctionName
		encoding       keyspace.Encoding
		bounds         []string
		value          int64
		expectedBucket uint64
	}{
		{name: "modulo", value: 1234, expectedBucket: 234},
		{name: "modulo", value: -1, expectedBucket: 999},
		{name: "crc32", value: 123456789, expectedBucket: 0xCBF43926 % 1000}, // The check value of CRC-32.
		{name: "murmur3", encoding: "little_endian", value: 34, expectedBucket: 2017239379 % 1000},
		{name: "range", bounds: []string{"-5", "10"}, value: -6, expectedBucket: 0},
		{name: "range", bounds: []string{"-5", "10"}, value: -5, expectedBucket: 1},
		{name: "range", bounds: []string{"-5", "10"}, value: 10, expectedBucket: 2},
	} {
		bucketCount := 1000
		if test.bounds != nil {
			bucketCount = len(test.bounds) + 1
		}
		function, err := keyspace.NewFunction(test.name, keyspace.TypeInteger, bucketCount, test.encoding, test.bounds)
		require.NoError(t, err)
		require.Equal(t, test.expectedBucket+1, function.HashInteger(test.value), "%+v", test)
	}
}

func TestNewFunction_RefusesInvalidArguments(t *testing.T) {
	t.Parallel()
	requireRefusal := func(expected string, name keyspace.FunctionName, keyType keyspace.Type, encoding keyspace.Encoding, bounds ...string) {
		_, err := keyspace.NewFunction(name, keyType, 3, encoding, bounds)
		require.ErrorContains(t, err, expected)
	}
	requireRefusal(`"sha1" is unknown`, "sha1", keyspace.TypeText, "")
	requireRefusal("does not accept a column of type text", "modulo", keyspace.TypeText, "")
	requireRefusal(`"hex" is unknown`, "crc32", keyspace.TypeText, "hex")
	requireRefusal("has no encoding", "modulo", keyspace.TypeInteger, "text")
	requireRefusal("has no bounds", "modulo", keyspace.TypeInteger, "", "1")
	requireRefusal("need 2 bounds, not 1", "range", keyspace.TypeInteger, "", "1")
	requireRefusal("ascending order", "range", keyspace.TypeInteger, "", "10", "9")
	requireRefusal("not a value of type uuid", "range", keyspace.TypeUUID, "", "1", "2")
}
