package sqlroute_test

import (
	"encoding/binary"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

var defaultSearchPath = sqlroute.ParseSearchPath(`"$user", public`, "application")

// moveState is the progress of a move from 3 shards on customer_id to 4 on (tenant_id, account_id).
type moveState string

const (
	stateNoMove    moveState = "no move"
	stateNoneMoved moveState = "none moved"
	stateHalfMoved moveState = "half moved"
	stateAllMoved  moveState = "all moved"
)

var moveStates = []moveState{stateNoMove, stateNoneMoved, stateHalfMoved, stateAllMoved}

const (
	oldShardCount = 3
	newShardCount = 4
)

func createMap(t testing.TB, tables []catalog.Table, state moveState) *shardmap.Map {
	current, err := placement.CreateUniformLayout(1, oldShardCount, []string{"customer_id"}, tables)
	require.NoError(t, err)
	shardMap := &shardmap.Map{Epoch: 1, Tables: tables, Current: current}
	if state == stateNoMove {
		return shardMap
	}
	target, err := placement.CreateUniformLayout(2, 15, []string{"tenant_id", "account_id"}, tables)
	require.NoError(t, err)
	// One more boundary splits the accounts of tenant t1 between two ranges.
	tenantIDs := target.TableKeys[`"public"."invoices"`].ComputeInterval([]uint64{keyspace.HashBytes([]byte("t1"))})
	splitIndex := target.FindRange(tenantIDs.First) + 1
	splitID := target.TableKeys[`"public"."invoices"`].ComputeID([]uint64{keyspace.HashBytes([]byte("t1")), keyspace.HashInteger(1)})
	target.LowerBounds = append(target.LowerBounds[:splitIndex:splitIndex],
		append([]keyspace.ID{splitID}, target.LowerBounds[splitIndex:]...)...)
	target.Shards, target.RangeShards = target.Shards[:newShardCount], nil
	shardMap.Move = &shardmap.Move{Target: target, Phase: shardmap.PhaseStreaming, Moved: shardmap.NewRangeSet(target.CountRanges())}
	for rangeIndex := range target.CountRanges() {
		target.RangeShards = append(target.RangeShards, rangeIndex/2%newShardCount)
		if state == stateAllMoved || state == stateHalfMoved && rangeIndex%2 == 1 {
			shardMap.Move.Moved.Add(rangeIndex)
		}
	}
	return shardMap
}

// listTestTables describes tables like those of testdata/schema.sql, for the tests without a server.
func listTestTables() []catalog.Table {
	integer := func(name string) catalog.Column {
		return catalog.Column{Name: name, KeyType: keyspace.TypeInteger, BuiltInTypeOID: pgtype.Int8OID}
	}
	text := func(name string) catalog.Column {
		return catalog.Column{Name: name, KeyType: keyspace.TypeText, BuiltInTypeOID: pgtype.TextOID}
	}
	serialCustomer := integer("customer_id")
	serialCustomer.HasDefault = true
	return []catalog.Table{
		{Schema: "billing", Name: "Customers", Columns: []catalog.Column{serialCustomer, text("name")}},
		{Schema: "public", Name: "currencies", IsReference: true, Columns: []catalog.Column{text("code"), integer("rate")}},
		{Schema: "public", Name: "invoices", Columns: []catalog.Column{
			integer("id"), integer("customer_id"), text("tenant_id"), integer("account_id"), integer("total"), text("currency"),
		}},
		{Schema: "public", Name: "lines", Columns: []catalog.Column{
			integer("id"), integer("invoice_id"), integer("customer_id"), text("tenant_id"), integer("account_id"), integer("total"),
		}},
	}
}

func createTextRequest(values ...string) sqlroute.Request {
	var request sqlroute.Request
	for _, value := range values {
		request.Values = append(request.Values, []byte(value))
	}
	return request
}

func createBinaryRequest(typeOID uint32, value []byte) sqlroute.Request {
	return sqlroute.Request{Values: [][]byte{value}, Formats: []int16{pgtype.BinaryFormatCode}, TypeOIDs: []uint32{typeOID}}
}

func encodeInt8(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func encodeBinary(t testing.TB, typeOID uint32, value any) []byte {
	encoded, err := pgtype.NewMap().Encode(typeOID, pgtype.BinaryFormatCode, value, nil)
	require.NoError(t, err)
	return encoded
}

func routeStatement(shardMap *shardmap.Map, sql string, request sqlroute.Request) (*sqlroute.Route, error) {
	plan, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, sql)
	if err != nil {
		return nil, err
	}
	route := &sqlroute.Route{}
	return route, plan.Route(shardMap, &request, route)
}

func requireRefusal(t testing.TB, err error, code, reason string) {
	t.Helper()
	var refusal *sqlroute.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, code, refusal.Code, refusal.Message)
	require.Contains(t, refusal.Message, reason)
}
