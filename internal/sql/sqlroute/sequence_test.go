package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_ReadsSequence(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateNoMove), sqlroute.NewPlanner()
	planner.SetDefinitions(&catalog.Definitions{
		Functions: []catalog.Function{
			{Name: "get_number", Language: "sql", Body: "SELECT get_id() + 1"},
			{Name: "get_id", Language: "plpgsql", Body: "BEGIN RETURN pg_catalog.NEXTVAL('ids'); END"},
			{Name: "get_one", Language: "sql", Body: "SELECT 1"},
		},
		Relations: []catalog.Relation{{Schema: "public", Name: "next_id", ViewQuery: "SELECT nextval('ids')"}},
	})
	for sql, expected := range map[string]bool{
		"SELECT nextval('ids')":                             true,
		"SELECT get_number()":                               true,
		"TABLE next_id":                                     true,
		"SELECT nextval('ids') FROM invoices FOR UPDATE":    true,
		"SELECT get_one()":                                  false,
		"UPDATE invoices SET total = nextval('ids')::float": false,
		"SHOW timezone":                                     false,
	} {
		plan, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
		require.NoError(t, err, sql)
		require.Equal(t, expected, plan.ReadsSequence(), sql)
	}
}

func TestPlan_RouteFindsAnOverlappingSequenceInStoredCode(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateNoMove), sqlroute.NewPlanner()
	preferredShard, sequenceShard := shardMap.Current.Shards[0], shardMap.Current.Shards[1]
	shardMap.SequenceShards = map[string]string{`"public"."ids"`: sequenceShard}
	planner.SetDefinitions(&catalog.Definitions{
		Functions: []catalog.Function{
			{Name: "get_number", Language: "sql", Body: "SELECT get_id() + 1"},
			{Name: "get_id", Language: "plpgsql", Body: "BEGIN RETURN nextval('public.ids'); END"},
			{Name: "get_shard_id", Language: "sql", Body: "SELECT get_id() << 10 | current_setting('app.shard')::int"},
		},
		Relations: []catalog.Relation{{Schema: "public", Name: "next_id", ViewQuery: "SELECT nextval('public.ids'::regclass)"}},
	})
	for sql, expected := range map[string]string{
		"SELECT get_number()": sequenceShard, "TABLE next_id": sequenceShard, "SELECT get_shard_id()": sequenceShard,
		"SELECT nextval('other_ids')": preferredShard,
	} {
		plan, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
		require.NoError(t, err, sql)
		var route sqlroute.Route
		require.NoError(t, plan.Route(shardMap, &sqlroute.Request{PreferredShard: preferredShard}, &route), sql)
		require.Equal(t, expected, route.Targets[0].Shard, sql)
	}
}
