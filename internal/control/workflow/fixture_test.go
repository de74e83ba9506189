package workflow_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/host/mover"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/shardmap/shardmaptest"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

const (
	oldShardCount = 2
	newShardCount = 3
	waitTimeout   = 3 * time.Minute
	pollInterval  = 10 * time.Millisecond

	// referenceTablesQuery selects the tables that a fixture has on every shard.
	referenceTablesQuery = "SELECT tablename::text FROM pg_tables WHERE schemaname = 'public' AND starts_with(tablename, 'reference_')"
)

// fixture is a move from customer_id to tenant_id between real servers, with the
// agents and the workflow in this process and no router. Every write also goes to
// a plain database, the oracle, which both layouts must then equal.
type fixture struct {
	// assumeColocated is preflight.Request.AssumeColocated of startMove.
	assumeColocated []string
	t               *testing.T
	workflow        *workflow.Workflow
	store           *memoryStore
	// servers and conns are by shard name.
	servers map[string]*postgrestest.Server
	conns   map[string]*pgx.Conn
	oracle  *pgx.Conn
	// stopAgent has, by shard name, the function that stops the shard's agent.
	stopAgent map[string]func()
	layouts   [2][]string
}

// memoryStore has the replica groups of both layouts from the start.
type memoryStore struct {
	mutex sync.Mutex
	view  *shardmap.View
}

func (s *memoryStore) LoadState(context.Context) (*shardmap.State, error) {
	return s.view.GetState(), nil
}

func (s *memoryStore) CreateGroups(context.Context, *shardmap.Layout) error { return nil }

func (s *memoryStore) DeleteGroup(context.Context, string) error { return nil }

func (s *memoryStore) UpdateGroup(_ context.Context, name string, update func(*shardmap.Group) error) (*shardmap.Group, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := *s.view.GetState()
	group := *state.Groups[name]
	if err := update(&group); err != nil {
		return nil, err
	}
	state.Groups = maps.Clone(state.Groups)
	state.Groups[name] = &group
	s.view.SetState(&state)
	return &group, nil
}

func (s *memoryStore) UpdateMap(_ context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := *s.view.GetState()
	next, err := shardmaptest.ApplyUpdate(state.Map, update)
	if err != nil {
		return nil, err
	}
	state.Map = next
	s.view.SetState(&state)
	return next, nil
}

// newFixture runs schemaSQL, which may insert rows, on the old shards and the oracle.
func newFixture(t *testing.T, schemaSQL string, tableKeys ...catalog.TableKey) *fixture {
	t.Helper()
	servers := postgrestest.StartServers(t, oldShardCount+newShardCount+1)
	f := &fixture{t: t, servers: map[string]*postgrestest.Server{}, conns: map[string]*pgx.Conn{}, stopAgent: map[string]func(){}}
	state := &shardmap.State{
		Groups: map[string]*shardmap.Group{}, Hosts: map[string]*shardmap.Host{}, Settings: &shardmap.Settings{ReplicaCount: 1},
	}
	for layoutIndex, shardCount := range []int{oldShardCount, newShardCount} {
		for shardIndex := range shardCount {
			shard := shardmap.FormatShardName(layoutIndex+1, shardIndex)
			f.addShard(state, shard, layoutIndex+1, servers[len(f.servers)])
			f.layouts[layoutIndex] = append(f.layouts[layoutIndex], shard)
		}
	}
	f.oracle = connectAsApplication(t, servers[len(servers)-1])
	f.executeSQL(f.oracle, schemaSQL)
	state.Map = f.createOldLayout(schemaSQL, tableKeys)
	f.store = &memoryStore{view: shardmap.NewView(state)}

	dialer := rpc.NewDialer(servers[0].Credentials)
	t.Cleanup(func() { require.NoError(t, dialer.Close()) })
	f.workflow = &workflow.Workflow{
		Store: f.store, Shuffle: &shuffle.Client{View: f.store.view, Dialer: dialer},
		Connector: servers[0].Connector, Installation: servers[0].Installation, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		WaitUntilReady: func(context.Context, []string) error { return nil },
	}
	for shard := range f.servers {
		f.startAgent(shard)
	}
	f.runInBackground(f.workflow.Run)
	return f
}

func connectAsApplication(t *testing.T, server *postgrestest.Server) *pgx.Conn {
	conn := server.Connect(t)
	_, err := conn.Exec(t.Context(), "SET search_path = public")
	require.NoError(t, err)
	return conn
}

func (f *fixture) addShard(state *shardmap.State, shard string, layoutID int, server *postgrestest.Server) {
	host, portText, err := net.SplitHostPort(server.Address)
	require.NoError(f.t, err)
	port, err := strconv.Atoi(portText)
	require.NoError(f.t, err)
	state.Hosts[shard] = &shardmap.Host{Name: shard, Address: host, AgentPort: port + 1}
	state.Groups[shard] = &shardmap.Group{
		Name: shard, LayoutID: layoutID, Term: 1, TimelineStart: shardmap.WALPosition{Timeline: 1},
		Replicas: []shardmap.Replica{{Host: shard, Port: port}},
	}
	f.servers[shard], f.conns[shard] = server, connectAsApplication(f.t, server)
}

func (f *fixture) createOldLayout(schemaSQL string, tableKeys []catalog.TableKey) *shardmap.Map {
	ctx := f.t.Context()
	shardMap := &shardmap.Map{Epoch: 1, Database: postgrestest.Database, LastLayoutID: 1}
	var sequenceScripts []string
	for shardIndex, shard := range f.layouts[0] {
		f.executeSQL(f.conns[shard], schemaSQL)
		conn := f.servers[shard].Connect(f.t)
		if shardIndex == 0 {
			var err error
			shardMap.Tables, err = introspect.ReadTables(ctx, conn, f.queryTexts(conn, referenceTablesQuery))
			require.NoError(f.t, err)
			shardMap.Current, err = placement.CreateUniformLayout(1, oldShardCount, []string{"customer_id"}, shardMap.Tables, tableKeys...)
			require.NoError(f.t, err)
			shardMap.Sequences, err = sequence.Read(ctx, conn)
			require.NoError(f.t, err)
			sequenceScripts, err = sequence.FormatInitialScripts(shardMap.Sequences, oldShardCount)
			require.NoError(f.t, err)
		}
		require.NoError(f.t, fence.InstallSchema(ctx, conn, shardMap, shard))
		require.NoError(f.t, conn.PgConn().Exec(ctx, sequenceScripts[shardIndex]).Close())
		require.NoError(f.t, fence.DeleteMisplacedRows(ctx, conn, shardMap, shard))
		f.executeSQL(conn, "SELECT pg_stat_force_next_flush()") // An idle backend would report those scans 10 s later.
	}
	return shardMap
}

// runInBackground returns a function that cancels run and waits for it. The end of the test does the same.
func (f *fixture) runInBackground(run func(context.Context)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop := func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) startAgent(shard string) {
	// A process that another test is starting holds the previous listener until it has called exec.
	var listener net.Listener
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var err error
		listener, err = new(net.ListenConfig).Listen(f.t.Context(), "tcp", f.store.view.GetState().Hosts[shard].FormatAgentAddress())
		require.NoError(t, err)
	}, waitTimeout, pollInterval)
	server := rpc.NewServer(f.servers[shard].Credentials)
	agent := mover.New(mover.Options{
		Host: shard, DataDirectory: os.TempDir(), Store: f.store, Shuffle: f.workflow.Shuffle, Connector: f.workflow.Connector,
		Logger: f.workflow.Logger,
	}, server)
	f.stopAgent[shard] = f.runInBackground(func(ctx context.Context) {
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(listener) })
		agent.Run(ctx)
		server.Stop()
		serving.Wait()
	})
}

func (f *fixture) restartAgent(shard string) {
	f.stopAgent[shard]()
	f.startAgent(shard)
}

func (f *fixture) getMap() *shardmap.Map { return f.store.view.GetState().Map }

func (f *fixture) getStatus() *workflow.Status {
	status, err := f.workflow.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f *fixture) waitUntil(description string, condition func(*workflow.Status) bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(f.getStatus()); time.Sleep(pollInterval) {
		require.True(f.t, time.Now().Before(deadline), "timed out waiting until %s; status %+v", description, f.getStatus())
	}
}

func (f *fixture) startMove(tableKeys ...catalog.TableKey) {
	f.t.Helper()
	_, err := f.workflow.StartMove(f.t.Context(), f.getMap().Epoch, preflight.Request{
		ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, TableKeys: tableKeys, AssumeUnique: []string{preflight.AssumeAll},
		AssumeColocated: f.assumeColocated,
		Lookups:         lookupindex.Request{OmitsDefaults: true}, // Only a router can store the entries of new rows.
	})
	require.NoError(f.t, err)
}

func (f *fixture) waitUntilStreaming() {
	f.t.Helper()
	f.waitUntil("the move is streaming", func(status *workflow.Status) bool { return status.Phase == shardmap.PhaseStreaming })
}

func (f *fixture) setPaused(isPaused bool) {
	require.NoError(f.t, f.workflow.SetPaused(f.t.Context(), f.getMap().Epoch, isPaused))
}

func (f *fixture) submitRequest(command shardmap.Command, percent int) {
	f.t.Helper()
	_, err := f.workflow.SubmitRequest(f.t.Context(), f.getMap().Epoch, shardmap.Request{Command: command, Percent: percent})
	require.NoError(f.t, err)
}

// waitForRequest returns the error text of the request.
func (f *fixture) waitForRequest() string {
	f.t.Helper()
	f.waitUntil("the request is done", func(status *workflow.Status) bool { return status.Request.IsDone })
	return f.getStatus().Request.Error
}

func (f *fixture) runRequest(command shardmap.Command, percent int) {
	f.t.Helper()
	f.submitRequest(command, percent)
	require.Empty(f.t, f.waitForRequest())
}

func (f *fixture) executeSQL(conn *pgx.Conn, statements string) {
	f.t.Helper()
	_, err := conn.Exec(f.t.Context(), statements)
	require.NoError(f.t, err, statements)
}

// nullID is the id of a NULL key.
var nullID = keyspace.Interval{}

func computeID(value int64) keyspace.Interval {
	key := keyspace.Key{Length: 1, Columns: make([]keyspace.Column, 1)}
	return key.ComputeInterval([]uint64{keyspace.HashInteger(value)})
}

// findCustomer returns a customer_id whose rows are on the old shard at shardIndex.
func (f *fixture) findCustomer(shardIndex int) int64 {
	for customerID := int64(1); ; customerID++ {
		if f.getMap().Current.FindShardIndex(computeID(customerID).First) == shardIndex {
			return customerID
		}
	}
}

// write runs statements, which concern one customer and one tenant, on their owner and on the oracle.
func (f *fixture) write(customerID, tenantID int64, statements string) {
	f.t.Helper()
	f.writeToOwner(computeID(customerID), computeID(tenantID), statements)
}

func (f *fixture) writeToOwner(customerIDs, tenantIDs keyspace.Interval, statements string) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(time.Millisecond) {
		shardMap := f.getMap()
		currentIDs := customerIDs
		if shardMap.Current.ID > 1 {
			currentIDs = tenantIDs
		}
		destination := shardMap.AppendDestinations(nil, currentIDs, tenantIDs)[0]
		_, err := f.conns[destination.Shard].Exec(f.t.Context(),
			fmt.Sprintf("SELECT pgrekey.assert_writable(%d, nullif(%d, -1), NULL); %s", shardMap.Epoch, destination.Range, statements))
		if code := postgres.GetSQLState(err); code != fence.CodeNotOwner && code != fence.CodeFrozen || time.Now().After(deadline) {
			require.NoError(f.t, err, statements)
			break
		}
	}
	f.executeSQL(f.oracle, statements)
}

// writeToOldShards runs statements on every old shard and on the oracle. The old layout must own every range.
func (f *fixture) writeToOldShards(statements string) {
	f.t.Helper()
	for _, shard := range f.layouts[0] {
		f.executeSQL(f.conns[shard], statements)
	}
	f.executeSQL(f.oracle, statements)
}

func (f *fixture) queryTexts(conn *pgx.Conn, query string) []string {
	f.t.Helper()
	rows, _ := conn.Query(f.t.Context(), query)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(f.t, err)
	return texts
}

// requireLayoutsEqualOracle compares every table of both layouts with the oracle, without the product's verifier.
func (f *fixture) requireLayoutsEqualOracle() {
	f.t.Helper()
	for _, table := range f.getMap().Tables {
		query := fmt.Sprintf("SELECT left(t::text, 60) || md5(t::text) FROM %s AS t", table.FormatName())
		oracleRows := f.queryTexts(f.oracle, query)
		for _, shards := range f.layouts {
			copyCount := 1
			if table.IsReference {
				copyCount = len(shards)
			}
			expected := slices.Sorted(slices.Values(slices.Repeat(oracleRows, copyCount)))
			var actual []string
			for _, shard := range shards {
				actual = append(actual, f.queryTexts(f.conns[shard], query)...)
			}
			slices.Sort(actual)
			for index := range min(len(expected), len(actual)) {
				require.Equal(f.t, expected[index], actual[index], "table %s on %v", table.FormatName(), shards)
			}
			require.Equal(f.t, len(expected), len(actual), "row count of table %s on %v", table.FormatName(), shards)
		}
	}
}
