package sqlroute_test

import (
	"encoding/hex"
	"io"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// requireDeliberateError fails on any error but a refusal.
func requireDeliberateError(t *testing.T, err error) {
	var refusal *sqlroute.Error
	require.ErrorAs(t, err, &refusal)
	require.NotEqual(t, "XX000", refusal.Code, refusal.Message)
}

// Any text and any parameter value give a refusal, or valid SQL for distinct shards.
func FuzzPlan_Route(f *testing.F) {
	for _, sql := range slices.Concat(supportedStatements, gatheredStatements) {
		f.Add(sql, []byte("7"), false, uint32(0))
	}
	f.Add("SELECT id FROM invoices WHERE customer_id = ANY ($1) AND tenant_id = $2::uuid::text LIMIT $3", []byte(`{1,"2"}`), false, uint32(0))
	f.Add("DELETE FROM lines WHERE customer_id = ANY ($1)", encodeBinary(f, 1016, []int64{1, 2}), true, uint32(1016))
	f.Add("BEGIN; SET search_path = a; INSERT INTO lines (customer_id) VALUES ($1)", encodeBinary(f, 1700, 7), true, uint32(1700))
	f.Add("COPY lines (id) FROM STDIN (FORMAT csv, HEADER 1, QUOTE '|'); COPY (TABLE v) TO STDOUT CSV FORCE QUOTE *",
		[]byte("7"), false, uint32(0))
	f.Add("SELECT set_config($1, 'b'::text, $2); SELECT f(a), x.f FROM v AS x (a) WHERE customer_id = 1 ORDER BY 1",
		[]byte("t"), false, uint32(0))
	f.Add("ALTER TABLE lines ADD a serial DEFAULT f(), ALTER b TYPE text; DROP INDEX CONCURRENTLY i; SELECT pg_advisory_lock($1)",
		[]byte("7"), false, uint32(0))
	shardMap, planner := createMap(f, listTestTables(), stateHalfMoved), sqlroute.NewPlanner()
	planner.SetDefinitions(&catalog.Definitions{
		Relations: []catalog.Relation{
			{Schema: "public", Name: "v", ViewQuery: "SELECT id, customer_id FROM public.lines", ViewColumns: []string{"id", "customer_id"}},
		},
		Functions: []catalog.Function{{Name: "f", Language: "sql", Body: "SELECT 1", TakesRow: true}},
	})
	f.Fuzz(func(t *testing.T, sql string, value []byte, isBinary bool, typeOID uint32) {
		statements, err := sqlroute.SplitStatements(sql)
		if err != nil {
			requireDeliberateError(t, err)
		}
		request := sqlroute.Request{Values: [][]byte{value, value, value}, TypeOIDs: []uint32{typeOID}}
		if isBinary {
			request.Formats = []int16{1}
		}
		for _, statement := range statements {
			var route sqlroute.Route
			plan, err := planner.GetPlan(shardMap, defaultSearchPath, statement)
			if err == nil && plan.Kind.IsRouted() {
				err = plan.Route(shardMap, &request, &route)
				require.Equal(t, err == nil, len(route.Targets) > 0)
			}
			if sqlroute.AllowsGather(err) {
				requireValidGather(t, plan, shardMap, len(request.Values))
			}
			if err == nil && plan.ChangesSettings() {
				_, err = plan.ListSettings(&request)
			}
			if err != nil {
				requireDeliberateError(t, err)
			}
			isUsed := map[string]bool{}
			for _, target := range route.Targets {
				require.False(t, isUsed[target.Shard])
				isUsed[target.Shard] = true
			}
			if len(route.Targets) > 0 {
				_, err = pg.Parse(route.Targets[0].SQL)
				require.NoError(t, err, route.Targets[0].SQL)
			}
		}
	})
}

// Any hidden record gives an *Error or rows with the client's column count.
func FuzzMerger_ReadRow(f *testing.F) {
	record, err := hex.DecodeString(string(createIntegerRow(nil, 1)[1]))
	require.NoError(f, err)
	f.Add(record)
	f.Add([]byte{0, 0, 0, 1, 0, 0, 6, 164, 0, 0, 0, 10, 0, 1, 0, 0, 0x40, 0, 0, 2, 0, 7})
	f.Fuzz(func(t *testing.T, record []byte) {
		for _, sql := range []string{"SELECT id FROM lines ORDER BY id", "SELECT sum(total) FROM lines"} {
			rows := [][][]byte{{nil, hex.AppendEncode(nil, record)}, {nil, hex.AppendEncode(nil, record)}}
			row, err := createMerger(t, sql, &sliceSource{rows: rows}).ReadRow()
			if err == nil {
				require.Len(t, row, 1)
			} else {
				require.NotErrorIs(t, err, io.EOF)
				require.ErrorAs(t, err, new(*sqlroute.Error))
			}
		}
	})
}

// Any text is a search path, and any quoted name that needs no truncation selects that schema.
func FuzzParseSearchPath(f *testing.F) {
	f.Add(`"$user", "a,""b", Public`)
	f.Fuzz(func(t *testing.T, text string) {
		require.NotPanics(t, func() { sqlroute.ParseSearchPath(text, "user") })
		if text != "" && len(text) <= 63 && text != "$user" && utf8.ValidString(text) && !strings.Contains(text, "\x00") {
			require.EqualValues(t, text, sqlroute.ParseSearchPath(pgx.Identifier{text}.Sanitize(), "user"))
		}
	})
}
