package sqlroute_test

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"io"
	"slices"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

var (
	//go:embed testdata/schema.sql
	schemaSQL string
	//go:embed testdata/rows.sql
	rowsSQL string
)

// testCluster is one unsharded database, and one fenced database for each shard with the same rows.
type testCluster struct {
	t         *testing.T
	planner   *sqlroute.Planner
	tables    []catalog.Table
	shardMap  *shardmap.Map
	unsharded *pgx.Conn
	shards    map[string]*pgx.Conn
	// rowChangeSQL follows rowsSQL on each shard.
	rowChangeSQL string
	// rankingCount counts the calls of rankText.
	rankingCount int
	// gatherCount counts the calls of executeGather, and gatheredRowCount is the number of rows of the last read.
	gatherCount, gatheredRowCount int
}

func (c *testCluster) rankText(sql string, values []string) ([]int64, error) {
	c.rankingCount++
	rows, _ := c.unsharded.Query(c.t.Context(), sql, values)
	return pgx.CollectRows(rows, pgx.RowTo[int64])
}

// startCluster creates the databases. Call installState next.
func startCluster(t *testing.T) *testCluster {
	server := postgrestest.StartServer(t)
	administrator := server.Connect(t)
	createDatabase := func(name string) *pgx.Conn {
		executeSQL(t, administrator, "CREATE DATABASE "+name)
		conn, err := server.Connector.Connect(t.Context(), server.Address, name)
		require.NoError(t, err)
		executeSQL(t, conn, "SET search_path = public; SET synchronous_commit = off; SET jit = off;"+schemaSQL)
		return conn
	}
	cluster := &testCluster{t: t, planner: sqlroute.NewPlanner(), unsharded: createDatabase("unsharded"), shards: map[string]*pgx.Conn{}}
	executeSQL(t, cluster.unsharded, rowsSQL)
	var err error
	cluster.tables, err = introspect.ReadTables(t.Context(), cluster.unsharded, []string{"currencies"})
	require.NoError(t, err)
	definitions, err := introspect.ReadDefinitions(t.Context(), cluster.unsharded)
	require.NoError(t, err)
	cluster.planner.SetDefinitions(definitions)
	cluster.shardMap = createMap(t, cluster.tables, stateHalfMoved)
	for _, shard := range slices.Concat(cluster.shardMap.Current.Shards, cluster.shardMap.Move.Target.Shards) {
		cluster.shards[shard] = createDatabase(shard)
	}
	return cluster
}

func executeSQL(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
	require.NoError(t, err, sql)
}

// installState gives each shard its rows and its fence. Follower rows get a
// wrong total, so that reading one instead of the owner's row changes a result.
func (c *testCluster) installState(state moveState) {
	epoch := c.shardMap.Epoch + 1
	c.shardMap = createMap(c.t, c.tables, state)
	c.shardMap.Epoch = epoch
	move := c.shardMap.Move
	for shard, conn := range c.shards {
		layout := c.shardMap.Current
		if !layout.HasShard(shard) {
			if move == nil {
				continue
			}
			layout = move.Target
		}
		sql := "SET LOCAL session_replication_role = replica;" + rowsSQL + c.rowChangeSQL
		for table := range layout.TableKeys {
			sql += fmt.Sprintf("DELETE FROM %s WHERE NOT %s;", table, fencesql.FormatPlacementCondition(layout, shard, table, ""))
			if move != nil && table != `"public"."tenants"` {
				rangeIndex := fencesql.FormatRangeExpression(move.Target, move.Target.TableKeys[table].FormatIDExpression(""))
				sql += fmt.Sprintf("UPDATE %s SET total = 777 WHERE %s = %t;",
					table, fencesql.FormatMembershipCondition(move.Moved, rangeIndex), layout != move.Target)
			}
		}
		executeSQL(c.t, conn, sql)
		require.NoError(c.t, fence.InstallSchema(c.t.Context(), conn, c.shardMap, shard))
	}
}

// execution is a statement with its Bind message.
type execution struct {
	sql           string
	request       sqlroute.Request
	resultFormats []int16
}

// result has each row as one string, and the sum of the row counts of the command tags of a write.
type result struct {
	rows         []string
	values       [][][]byte
	writtenCount int64
}

func (r *result) addRow(values [][]byte) {
	row, copied := "", make([][]byte, len(values))
	for index, value := range values {
		copied[index] = bytes.Clone(value)
		if value == nil {
			row += "NULL "
		} else {
			row += strconv.Quote(string(value)) + " "
		}
	}
	r.rows, r.values = append(r.rows, row), append(r.values, copied)
}

func (r *result) addCommandTag(tag pgconn.CommandTag) {
	if tag.Insert() || tag.Update() || tag.Delete() {
		r.writtenCount += tag.RowsAffected()
	}
}

// executeAndRollBack runs send in a transaction that it rolls back.
func (c *testCluster) executeAndRollBack(conn *pgx.Conn, send func(*pgconn.PgConn) *pgconn.ResultReader,
) ([][][]byte, pgconn.CommandTag, error) {
	executeSQL(c.t, conn, "BEGIN")
	defer executeSQL(c.t, conn, "ROLLBACK")
	reply := send(conn.PgConn()).Read()
	return reply.Rows, reply.CommandTag, reply.Err
}

func (c *testCluster) executeUnsharded(e execution) (expected result, err error) {
	rows, tag, err := c.executeAndRollBack(c.unsharded, func(conn *pgconn.PgConn) *pgconn.ResultReader {
		return conn.ExecParams(c.t.Context(), e.sql, e.request.Values, e.request.TypeOIDs, e.request.Formats, e.resultFormats)
	})
	for _, row := range rows {
		expected.addRow(row)
	}
	expected.addCommandTag(tag)
	return expected, err
}

// executeSharded does what a router with shardMap does.
func (c *testCluster) executeSharded(shardMap *shardmap.Map, e execution) (actual result, err error) {
	plan, err := c.planner.GetPlan(shardMap, defaultSearchPath, e.sql)
	if err != nil {
		return actual, err
	}
	actual, err = c.executeRoute(shardMap, plan, e)
	if !sqlroute.AllowsGather(err) {
		return actual, err
	}
	gather, gatherErr := plan.NewGather(shardMap, len(e.request.Values))
	if gather == nil {
		return result{}, cmp.Or(gatherErr, err)
	}
	return c.executeGather(shardMap, gather, e)
}

func (c *testCluster) executeGather(shardMap *shardmap.Map, gather *sqlroute.Gather, e execution) (result, error) {
	c.gatherCount++
	description, err := c.shards[shardMap.Current.Shards[0]].PgConn().Prepare(c.t.Context(), "", e.sql, e.request.TypeOIDs)
	require.NoError(c.t, err)
	bindStatement := func(sql string, values [][]byte) execution {
		request := sqlroute.Request{Values: slices.Concat(e.request.Values, values), TypeOIDs: description.ParamOIDs}
		request.Formats = make([]int16, len(request.Values))
		copy(request.Formats, e.request.Formats)
		return execution{sql: sql, request: request}
	}
	for isComplete := false; !isComplete; isComplete = gather.FinishRead() {
		read, err := c.executeSharded(shardMap, bindStatement(gather.FormatRead()))
		c.gatheredRowCount = len(read.values)
		for index := 0; err == nil && index < len(read.values); index++ {
			err = gather.AddRow(read.values[index])
		}
		if err != nil {
			return result{}, err
		}
	}
	final := bindStatement(gather.FormatFinal())
	final.resultFormats = e.resultFormats
	return c.executeSharded(shardMap, final)
}

func (c *testCluster) executeRoute(shardMap *shardmap.Map, plan *sqlroute.Plan, e execution) (actual result, err error) {
	var route sqlroute.Route
	e.request.NeedsPlanCheck = !plan.NeedsObjectAssertion(true, false) // The fixture's definitions have no digests for policies.
	if err = plan.Route(shardMap, &e.request, &route); err != nil {
		return actual, err
	}
	resultFormats := e.resultFormats
	if len(resultFormats) > 1 {
		resultFormats = append(slices.Clone(resultFormats), make([]int16, route.HiddenColumnCount)...)
	}
	var sources []sqlroute.RowSource
	for _, target := range route.Targets {
		fenced := appendFenceParameters(e.request, shardMap.Epoch, target.Destination)
		rows, tag, err := c.executeAndRollBack(c.shards[target.Shard], func(conn *pgconn.PgConn) *pgconn.ResultReader {
			if plan.Kind.NeedsWriteAssertion() {
				only := appendFenceParameters(sqlroute.Request{}, shardMap.Epoch, target.Destination)
				reader := conn.ExecParams(c.t.Context(), fencesql.WriteAssertion, only.Values, only.TypeOIDs, only.Formats, nil)
				if _, err := reader.Close(); err != nil {
					return reader
				}
			}
			return conn.ExecParams(c.t.Context(), target.SQL, fenced.Values, fenced.TypeOIDs, fenced.Formats, resultFormats)
		})
		if err != nil {
			return actual, fmt.Errorf("run %s on %s: %w", target.SQL, target.Shard, err)
		}
		actual.addCommandTag(tag)
		sources = append(sources, &sliceSource{rows: rows})
	}
	rows := sources[0]
	if len(sources) > 1 {
		rows = route.NewMerger(sources, e.resultFormats, 1, c.rankText)
	}
	for {
		row, err := rows.ReadRow()
		if err == io.EOF { //nolint:errorlint // The Merger must not wrap it.
			return actual, nil
		} else if err != nil {
			return actual, err
		}
		actual.addRow(row)
	}
}

func appendFenceParameters(request sqlroute.Request, epoch int64, destination shardmap.Destination) sqlroute.Request {
	count := len(request.Values)
	fenced := sqlroute.Request{
		Values:   append(slices.Clone(request.Values), strconv.AppendInt(nil, epoch, 10), nil, nil),
		Formats:  append(make([]int16, count), 0, 0, 1),
		TypeOIDs: append(make([]uint32, count), pgtype.Int8OID, pgtype.Int4OID, pgtype.VarbitOID),
	}
	copy(fenced.Formats, request.Formats)
	copy(fenced.TypeOIDs, request.TypeOIDs)
	if destination.Range != shardmap.NoRange {
		fenced.Values[count+1] = []byte(strconv.Itoa(destination.Range))
	}
	if destination.Ranges != nil {
		fenced.Values[count+2] = destination.Ranges.AppendVarbit(nil)
	}
	return fenced
}

// sliceSource overwrites each row at the next call, as a connection's buffer does.
type sliceSource struct {
	rows     [][][]byte
	previous [][]byte
}

func (s *sliceSource) ReadRow() ([][]byte, error) {
	for _, value := range s.previous {
		clear(value)
	}
	if len(s.rows) == 0 {
		return nil, io.EOF
	}
	s.previous, s.rows = s.rows[0], s.rows[1:]
	return s.previous, nil
}
