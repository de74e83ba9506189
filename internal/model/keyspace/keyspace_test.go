package keyspace_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// sqlType is a PostgreSQL type and a generator of its values in binary format.
type sqlType struct {
	name    string
	keyType keyspace.Type
	values  *rapid.Generator[[]byte]
}

func generateBytes(length int) *rapid.Generator[[]byte] {
	return rapid.SliceOfN(rapid.Byte(), length, length)
}

var (
	textValues = rapid.Map(rapid.StringN(0, 60, -1), func(text string) []byte {
		return append([]byte{}, strings.ReplaceAll(text, "\x00", " ")...)
	})
	// rapid.Int64 favors the extremes and the values near zero.
	bigintValues = rapid.Map(rapid.Int64(), func(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) })
	sqlTypes     = []sqlType{
		{"smallint", keyspace.TypeInteger, generateBytes(2)},
		{"integer", keyspace.TypeInteger, generateBytes(4)},
		{"bigint", keyspace.TypeInteger, bigintValues},
		{"text", keyspace.TypeText, textValues},
		{"varchar", keyspace.TypeText, textValues},
		{"uuid", keyspace.TypeUUID, generateBytes(16)},
		{"bpchar", keyspace.TypeCharacter, textValues},
		{"bytea", keyspace.TypeBytea, textValues},
		{"boolean", keyspace.TypeBoolean, rapid.SampledFrom([][]byte{{0}, {1}})},
		// The values are -infinity and infinity, or NaN and infinity. The tests of sqlroute generate finite ones.
		{"date", keyspace.TypeDate, rapid.SampledFrom([][]byte{{0x80, 0, 0, 0}, {0x7f, 0xff, 0xff, 0xff}})},
		{"timestamptz", keyspace.TypeTimestampTZ,
			rapid.SampledFrom([][]byte{binary.BigEndian.AppendUint64(nil, 1<<63), binary.BigEndian.AppendUint64(nil, 1<<63-1)})},
		{"numeric", keyspace.TypeNumeric, rapid.SampledFrom([][]byte{{0, 0, 0, 0, 0xc0, 0, 0, 0}, {0, 0, 0, 0, 0xd0, 0, 0, 0}})},
	}
)

func TestKey_FormatIDExpression(t *testing.T) {
	t.Parallel()
	ctx, conn := t.Context(), postgrestest.StartServer(t).Connect(t)
	for keyLength := 1; keyLength <= keyspace.MaxKeyLength; keyLength++ {
		for _, firstType := range sqlTypes {
			rapid.Check(t, func(t *rapid.T) {
				key := keyspace.Key{Length: keyLength}
				var selectList []string
				var values [][]byte
				var hashes []uint64
				for index := range rapid.IntRange(0, keyLength).Draw(t, "columnCount") {
					columnType := firstType
					if index > 0 {
						columnType = rapid.SampledFrom(sqlTypes).Draw(t, "type")
					}
					var value []byte
					if rapid.IntRange(0, 9).Draw(t, "nullSelector") < 9 {
						value = columnType.values.Draw(t, "value")
					}
					hash, err := columnType.keyType.HashBinary(value)
					require.NoError(t, err)
					name := fmt.Sprintf(`Column "%d"`, index)
					key.Columns = append(key.Columns, keyspace.Column{Name: name, Type: columnType.keyType})
					selectList = append(selectList, fmt.Sprintf("$%d::%s AS %s", index+1, columnType.name, pgx.Identifier{name}.Sanitize()))
					values, hashes = append(values, value), append(hashes, hash)
				}
				query := fmt.Sprintf("SELECT %s FROM (SELECT %s) AS source", key.FormatIDExpression("source."), strings.Join(selectList, ", "))
				result := conn.PgConn().ExecParams(ctx, query, values, nil, []int16{pgx.BinaryFormatCode}, nil).Read()
				require.NoError(t, result.Err)
				require.Equal(t, fmt.Sprint(key.ComputeID(hashes)), string(result.Rows[0][0]))
			})
		}
	}
}

func TestHashBytes_EveryLength(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	// Bytes above 127 detect sign extension.
	for text := ""; len(text) < 100; text = strings.ReplaceAll(text+"a", "aa", "é") {
		var expected int64
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT hashtextextended($1, 0)", text).Scan(&expected))
		require.Equal(t, uint64(expected), keyspace.HashBytes([]byte(text)), text)
	}
}

func TestType_HashBinary(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		value := int64(rapid.Int16().Draw(t, "value"))
		encoded := binary.BigEndian.AppendUint64(nil, uint64(value))
		for _, width := range []int{2, 4, 8} {
			hash, err := keyspace.TypeInteger.HashBinary(encoded[8-width:])
			require.NoError(t, err)
			require.Equal(t, keyspace.HashInteger(value), hash)
		}
	})
	for _, keyType := range []keyspace.Type{keyspace.TypeInteger, keyspace.TypeUUID, "unknown"} {
		_, err := keyType.HashBinary([]byte{1, 2, 3})
		require.ErrorContains(t, err, "3 bytes")
	}
}

func TestKey_ComputeInterval(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		keyLength := rapid.IntRange(1, keyspace.MaxKeyLength).Draw(t, "keyLength")
		hashes := rapid.SliceOfN(rapid.Uint64(), 0, keyLength).Draw(t, "hashes")
		key := keyspace.Key{Length: keyLength, Columns: make([]keyspace.Column, len(hashes))}
		// A longer prefix gives a nested interval, and the whole key gives the id.
		outer := keyspace.FullInterval
		for prefixLength := range len(hashes) + 1 {
			inner := key.ComputeInterval(hashes[:prefixLength])
			require.IsNonDecreasing(t, []keyspace.ID{outer.First, inner.First, inner.Last, outer.Last})
			outer = inner
		}
		require.Equal(t, keyspace.Interval{First: key.ComputeID(hashes), Last: key.ComputeID(hashes)}, outer)
	})
}
