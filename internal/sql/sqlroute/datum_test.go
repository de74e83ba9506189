package sqlroute_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// Text that the router interprets has the value that PostgreSQL gives it. Other text goes to every shard.
func TestPlan_Route_ParsesTextAsPostgreSQL(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	for _, test := range []struct {
		keyType                    keyspace.Type
		cast                       string
		interpreted, uninterpreted []string
	}{
		{keyspace.TypeInteger, "::bigint", []string{"0", "-0", "\t+12\n", "9223372036854775807"},
			[]string{"", "-", "1 2", "1.0", "1_0", "9223372036854775808"}},
		{keyspace.TypeText, "::text", []string{"", " a ", "é😀", "NULL"}, nil},
		{keyspace.TypeText, "::int::text", []string{" 007"}, []string{"x"}},
		{keyspace.TypeText, "::uuid::varchar", []string{"{A0EEBC999C0B4EF8BB6D6BB9BD380A11}"}, nil},
		{
			keyspace.TypeUUID, "::uuid",
			[]string{"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "{A0EEBC999C0B4EF8BB6D6BB9BD380A11}", "a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a12"},
			[]string{"a0eebc99", " a0eebc999c0b4ef8bb6d6bb9bd380a11", "a0eebc999c0b4ef8bb6d6bb9bd380a11-", "a0-eebc999c0b4ef8bb6d6bb9bd380a11"},
		},
		{
			keyspace.TypeText, "::text[]",
			[]string{`{a}`, `{ a b }`, `{" a,}"}`, `{""}`, `{nuLL}`, `{"NULL"}`},
			[]string{`{a\,b}`, `{"a\""}`, `{{a}}`, `[2:2]={a}`, `{a,}`, `{"a"b}`, `{"a}`, `a`},
		},
	} {
		table := catalog.Table{Schema: "public", Name: "items", Columns: []catalog.Column{{Name: "k", KeyType: test.keyType}}}
		shardMap := createWideMap(t, []catalog.Table{table}, "k")
		operand, value := "$1"+test.cast, "$1"+test.cast
		if test.cast == "::text[]" {
			operand, value = "ANY ("+operand+")", "("+value+")[1]"
		}
		sql := "SELECT FROM items WHERE k = " + operand
		idSQL := fmt.Sprintf("SELECT %s FROM (SELECT %s AS k) s", shardMap.Current.TableKeys[table.FormatName()].FormatIDExpression(""), value)
		for _, text := range test.interpreted {
			request := createTextRequest(text)
			reply := conn.PgConn().ExecParams(t.Context(), idSQL, request.Values, nil, nil, []int16{1}).Read()
			require.NoError(t, reply.Err, text)
			route, err := routeStatement(shardMap, sql, request)
			require.NoError(t, err)
			require.Equal(t, []string{findShard(shardMap.Current, binary.BigEndian.Uint64(reply.Rows[0][0]))}, listShards(route), text)
		}
		for _, text := range test.uninterpreted {
			route, err := routeStatement(shardMap, sql, createTextRequest(text))
			require.NoError(t, err)
			require.Len(t, route.Targets, shardmap.MaxShardCount, text)
		}
	}
}
