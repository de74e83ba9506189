package oidmap_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
)

const typesSQL = `SET search_path = public;
	CREATE TYPE mood AS ENUM ('sad', 'happy');
	CREATE DOMAIN moods AS mood[];
	CREATE TYPE entry AS (first mood, others moods, score integer);
	CREATE TYPE entry_range AS RANGE (subtype = entry)`

func TestTranslator_TranslateValue(t *testing.T) {
	t.Parallel()
	var conns [2]*pgconn.PgConn
	var maps [2]*oidmap.Map
	for index, server := range postgrestest.StartServers(t, 2) {
		conns[index] = server.Connect(t).PgConn()
		require.NoError(t, conns[index].Exec(t.Context(), []string{"", "CREATE TABLE public.shifts_oids ();"}[index]+typesSQL).Close())
		results, err := conns[index].Exec(t.Context(), oidmap.ObjectsSQL).ReadAll()
		require.NoError(t, err)
		maps[index], err = oidmap.ParseObjects(string(results[len(results)-1].Rows[0][0]), nil)
		require.NoError(t, err)
	}
	const entry = `'(sad,"{happy,NULL}",)'::entry`
	for _, expression := range []string{
		"'{{sad},{NULL}}'::mood[]", "'{}'::mood[]", entry, "ARRAY[" + entry + ", NULL]", "ARRAY[ROW(1, " + entry + ")]",
		"entry_range(NULL, " + entry + ")", "entry_multirange(entry_range(" + entry + ", NULL))",
	} {
		var clientTypes [2]uint32
		var shardValues, clientValues [2][]byte
		for index, conn := range conns {
			result := conn.ExecParams(t.Context(), "SELECT "+expression, nil, nil, nil, []int16{pgtype.BinaryFormatCode}).Read()
			require.NoError(t, result.Err)
			typeOID, translator := result.FieldDescriptions[0].DataTypeOID, &maps[index].ToClient
			shardValues[index], clientValues[index], clientTypes[index] =
				result.Rows[0][0], bytes.Clone(result.Rows[0][0]), translator.TranslateOID(typeOID)
			translator.TranslateValue(typeOID, clientValues[index])
			require.Equal(t, fmt.Sprintf("{%d,99999}", clientTypes[index]), translator.TranslateText(fmt.Sprintf("{%d,99999}", typeOID)))
		}
		require.NotEqual(t, shardValues[0], shardValues[1], expression)
		require.Equal(t, clientTypes[0], clientTypes[1], expression)
		require.Equal(t, clientValues[0], clientValues[1], expression)
		maps[1].ToShard.TranslateValue(clientTypes[0], clientValues[0])
		require.Equal(t, shardValues[1], clientValues[0], expression)
	}
	require.False(t, maps[0].IsIncomplete())
	require.EqualValues(t, 99999, maps[0].ToClient.TranslateOID(99999))
	require.True(t, maps[0].IsIncomplete())
}

// The translation of any value is undone by the other direction, unless the value already has a client's OID.
func FuzzTranslator_TranslateValue(f *testing.F) {
	oids, err := oidmap.ParseObjects(`[{"oid": 16384, "name": "a", "kind": "a"}, {"oid": 16385, "name": "c", "kind": "c"},
		{"oid": 16386, "name": "d", "kind": "d", "inner_oid": 16384}, {"oid": 16387, "name": "r", "kind": "r", "inner_oid": 16385},
		{"oid": 16388, "name": "m", "kind": "m", "inner_oid": 16387}]`, nil)
	require.NoError(f, err)
	f.Add(uint8(1), []byte{0, 0, 0, 1, 0, 0, 64, 0, 0, 0, 0, 12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 64, 1})
	f.Fuzz(func(t *testing.T, typeIndex uint8, value []byte) {
		typeOID, translated := oidmap.FirstUserOID+uint32(typeIndex%5), bytes.Clone(value)
		oids.ToClient.TranslateNumbers(bytes.Clone(value), typeIndex%2 == 0)
		for offset := range uint32(5) {
			clientOID := oids.ToClient.TranslateOID(oidmap.FirstUserOID + offset)
			if bytes.Contains(value, []byte{byte(clientOID >> 24), byte(clientOID >> 16), byte(clientOID >> 8), byte(clientOID)}) {
				return
			}
		}
		oids.ToClient.TranslateValue(typeOID, translated)
		oids.ToShard.TranslateValue(oids.ToClient.TranslateOID(typeOID), translated)
		require.Equal(t, value, translated)
	})
}
