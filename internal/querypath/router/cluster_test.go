package router_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const (
	// testTimeout only bounds a test that has failed.
	testTimeout  = 60 * time.Second
	pollInterval = 5 * time.Millisecond
	// heldDuration is how long a request must stay unanswered to count as held.
	heldDuration = 150 * time.Millisecond

	targetShardCount = 2
	targetRangeCount = 32

	schemaSQL = `CREATE TABLE currencies (code text PRIMARY KEY);
		INSERT INTO currencies VALUES ('EUR'), ('USD');
		CREATE SEQUENCE tickets;
		CREATE TABLE items (
			id bigint NOT NULL, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
			total bigint NOT NULL DEFAULT 0 CHECK (total >= 0), body text, slot integer,
			PRIMARY KEY (id, customer_id, tenant_id),
			UNIQUE (customer_id, tenant_id, slot) DEFERRABLE INITIALLY DEFERRED);
		CREATE TABLE codes (code bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
		CREATE TYPE mood AS ENUM ('sad', 'happy');
		CREATE DOMAIN score AS integer;
		CREATE TYPE rating AS (moods mood[], points score);
		CREATE TABLE reviews (customer_id score, tenant_id bigint, mood mood, moods mood[], rating rating);
		CREATE VIEW item_totals AS SELECT id, total FROM items;
		CREATE FUNCTION increment_total(bigint) RETURNS bigint LANGUAGE sql AS 'UPDATE items SET total = total + 1 WHERE id = $1 RETURNING total'`
	insertSQL    = "INSERT INTO items (id, customer_id, tenant_id) VALUES ($1, $2, $3)"
	incrementSQL = "UPDATE items SET total = total + 1 WHERE id = $1 AND customer_id = $2 AND tenant_id = $3"
	readSQL      = "SELECT total FROM items WHERE id = $1 AND customer_id = $2 AND tenant_id = $3"
)

// cluster has shards by customer_id, spare servers for a move to tenant_id, and a view that the test drives.
type cluster struct {
	t       testing.TB
	servers []*postgrestest.Server
	// admins has an administrator connection for each shard of either layout.
	admins map[string]*pgx.Conn
	view   *shardmap.View
	target *shardmap.Layout
	// address is that of the router that follows view.
	address string
}

// startCluster starts shardCount old shards, spareCount more servers with the schema, and a router.
func startCluster(t testing.TB, shardCount, spareCount int, options router.Options) *cluster {
	t.Helper()
	return startClusterWithSchema(t, shardCount, spareCount, options, "")
}

// startClusterWithSchema is startCluster with further tables, of which some are reference tables.
func startClusterWithSchema(t testing.TB, shardCount, spareCount int, options router.Options, extraSQL string, referenceTables ...string,
) *cluster {
	t.Helper()
	c := &cluster{t: t, servers: postgrestest.StartServers(t, shardCount+spareCount), admins: map[string]*pgx.Conn{}}
	state := &shardmap.State{Groups: map[string]*shardmap.Group{}, Hosts: map[string]*shardmap.Host{}}
	for index, server := range c.servers {
		shard := shardmap.FormatShardName(1, index)
		if index >= shardCount {
			shard = shardmap.FormatShardName(2, index-shardCount)
		}
		c.admins[shard] = server.Connect(t)
		executeSQL(t, c.admins[shard], "GRANT CREATE ON SCHEMA public TO PUBLIC; GRANT CREATE ON DATABASE "+postgrestest.Database+" TO PUBLIC")
		// The types have other OIDs on each server.
		executeSQL(t, c.admins[shard], strings.Repeat("CREATE TYPE public.unused AS ENUM (); DROP TYPE public.unused;", index))
		executeSQL(t, c.connectTo(server.Address), schemaSQL+";"+extraSQL)
		setPrimary(t, state, shard, server.Address)
	}
	tables, err := introspect.ReadTables(t.Context(), c.servers[0].Connect(t), append(referenceTables, "currencies"))
	require.NoError(t, err)
	current, err := placement.CreateUniformLayout(1, shardCount, []string{"customer_id"}, tables)
	require.NoError(t, err)
	c.target, err = placement.CreateUniformLayout(2, targetRangeCount, []string{"tenant_id"}, tables)
	require.NoError(t, err)
	c.target.Shards = c.target.Shards[:targetShardCount]
	for rangeIndex := range c.target.RangeShards {
		c.target.RangeShards[rangeIndex] %= targetShardCount
	}
	state.Map = &shardmap.Map{Epoch: 1, Database: postgrestest.Database, Tables: tables, Current: current}
	for _, shard := range current.Shards {
		require.NoError(t, fence.InstallSchema(t.Context(), c.admins[shard], state.Map, shard))
	}
	c.view = shardmap.NewView(state)
	c.address = c.startRouter(c.view, options)
	return c
}

// setPrimary makes address the primary of shard in a new term.
func setPrimary(t testing.TB, state *shardmap.State, shard, address string) {
	host, portText, err := net.SplitHostPort(address)
	require.NoError(t, err)
	port, err := strconv.Atoi(portText)
	require.NoError(t, err)
	group := &shardmap.Group{Name: shard, Replicas: []shardmap.Replica{{Host: host, Port: port}}}
	if previous := state.Groups[shard]; previous != nil {
		group.Term = previous.Term + 1
	}
	state.Hosts[host], state.Groups[shard] = &shardmap.Host{Name: host, Address: host}, group
}

func (c *cluster) startRouter(view *shardmap.View, options router.Options) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	options.Listener, options.View, options.Logger = listener, view, slog.New(slog.NewTextHandler(c.t.Output(), nil))
	options.Credentials, options.Connector = c.servers[0].Credentials, c.servers[0].Connector
	ctx := c.t.Context()
	result := startAsync(func() error { return router.Run(ctx, options) })
	c.t.Cleanup(func() { require.NoError(c.t, <-result) })
	return listener.Addr().String()
}

func (c *cluster) buildConfig(address string) *pgx.ConnConfig {
	server := c.servers[0]
	config := server.Connector.BuildConfig(address, postgrestest.Database)
	config.User, config.Password = server.Credentials.ApplicationUser, server.Credentials.ApplicationPassword
	config.RuntimeParams, config.OnNotice, config.AfterConnect = map[string]string{}, nil, nil
	config.TLSConfig = &tls.Config{RootCAs: config.TLSConfig.RootCAs, ServerName: config.TLSConfig.ServerName}
	return config
}

func (c *cluster) connectWith(config *pgx.ConnConfig) *pgx.Conn {
	conn, err := pgx.ConnectConfig(c.t.Context(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func (c *cluster) connectTo(address string) *pgx.Conn { return c.connectWith(c.buildConfig(address)) }

func (c *cluster) openConnection() *pgx.Conn { return c.connectTo(c.address) }

func (c *cluster) updateState(change func(*shardmap.State)) {
	state := *c.view.GetState()
	state.Groups, state.Hosts = maps.Clone(state.Groups), maps.Clone(state.Hosts)
	change(&state)
	c.view.SetState(&state)
}

// buildNextMap returns a private copy of the map at the next epoch.
func (c *cluster) buildNextMap() *shardmap.Map {
	next := *c.view.GetState().Map
	next.Epoch++
	if next.Move != nil {
		move := *next.Move
		move.Moved, next.Move = slices.Clone(move.Moved), &move
	}
	return &next
}

func (c *cluster) publishMap(next *shardmap.Map) {
	c.updateState(func(state *shardmap.State) { state.Map = next })
}

// startMove fences every range and enters PhaseStreaming. The rows of a range are copied during its cut.
func (c *cluster) startMove() {
	next := c.buildNextMap()
	next.Move = &shardmap.Move{Target: c.target, Phase: shardmap.PhasePreparing, Moved: shardmap.NewRangeSet(c.target.CountRanges())}
	c.publishMap(next)
	for _, shard := range slices.Concat(next.Current.Shards, c.target.Shards) {
		require.NoError(c.t, fence.InstallSchema(c.t.Context(), c.admins[shard], next, shard))
		schema, err := change.NewSchema(next, shard)
		require.NoError(c.t, err)
		for _, table := range schema.Tables {
			executeSQL(c.t, c.admins[shard], "DROP TABLE IF EXISTS "+table.FormatParkedName()+"; "+table.FormatParkedDefinition())
		}
		executeSQL(c.t, c.admins[shard], postgres.RestrictedGrantsSQL)
	}
	next = c.buildNextMap()
	next.Move.Phase = shardmap.PhaseStreaming
	c.publishMap(next)
}

func findKeyRange(layout *shardmap.Layout, key int64) int {
	return layout.FindRange(keyspace.ID(keyspace.HashInteger(key)))
}

func findKeyShard(layout *shardmap.Layout, key int64) string {
	return layout.Shards[layout.RangeShards[findKeyRange(layout, key)]]
}

// findCustomer returns a customer_id of the old shard at shardIndex.
func (c *cluster) findCustomer(shardIndex int) (customerID int64) {
	for current := c.view.GetState().Map.Current; findKeyShard(current, customerID) != current.Shards[shardIndex]; {
		customerID++
	}
	return customerID
}

// listTenants returns count values of tenant_id that are in different ranges.
func (c *cluster) listTenants(count int) (tenantIDs []int64) {
	isTaken := map[int]bool{}
	for tenantID := int64(1); len(tenantIDs) < count; tenantID++ {
		if rangeIndex := findKeyRange(c.target, tenantID); !isTaken[rangeIndex] {
			isTaken[rangeIndex], tenantIDs = true, append(tenantIDs, tenantID)
		}
	}
	return tenantIDs
}

// cut moves the range of one tenant to the layout that does not own it.
type cut struct {
	*cluster
	record            shardmap.Cut
	tenantID          int64
	owners, followers []string
}

func (c *cluster) beginCut(tenantID int64, blockedCount int) *cut {
	next, rangeIndex := c.buildNextMap(), findKeyRange(c.target, tenantID)
	record := shardmap.Cut{
		ID: next.Epoch, Ranges: []int{rangeIndex}, Decision: shardmap.DecisionPending,
		IsRollback: next.Move.Moved.Contains(rangeIndex), BlockedCount: blockedCount,
	}
	begun := &cut{cluster: c, record: record, tenantID: tenantID, owners: next.Current.Shards, followers: c.target.ListShards(record.Ranges)}
	if record.IsRollback {
		begun.owners, begun.followers = begun.followers, begun.owners
	}
	next.Move.Cut = &record
	c.publishMap(next)
	return begun
}

func (c *cut) freezeRanges(timeout time.Duration) error {
	for _, shard := range c.owners {
		if _, err := fence.FreezeRanges(c.t.Context(), c.admins[shard], &c.record, timeout); err != nil {
			return err
		}
	}
	return nil
}

// commitCut copies the tenant's rows, closes the owners, decides and opens the followers.
func (c *cut) commitCut() {
	var rows []string
	for _, shard := range c.owners {
		rows = append(rows, queryColumn[string](c.t, c.admins[shard], "SELECT items::text FROM public.items WHERE tenant_id = $1", c.tenantID)...)
	}
	next := c.buildNextMap()
	for _, shard := range c.followers {
		executeSQL(c.t, c.admins[shard], "SET session_replication_role = replica")
		executeSQL(c.t, c.admins[shard], "DELETE FROM public.items WHERE tenant_id = $1", c.tenantID)
		executeSQL(c.t, c.admins[shard], "INSERT INTO public.items SELECT * FROM unnest($1::text[]::public.items[])", rows)
		if c.record.IsRollback {
			require.NoError(c.t, fence.DeleteMisplacedRows(c.t.Context(), c.admins[shard], next, shard))
		}
	}
	for _, shard := range c.owners {
		require.NoError(c.t, fence.CloseRanges(c.t.Context(), c.admins[shard], &c.record))
	}
	if c.record.IsRollback {
		next.Move.Moved.Remove(c.record.Ranges[0])
	} else {
		next.Move.Moved.Add(c.record.Ranges[0])
	}
	c.decideCut(next, shardmap.DecisionCommitted, c.followers)
}

func (c *cut) abortCut() { c.decideCut(c.buildNextMap(), shardmap.DecisionAborted, c.owners) }

func (c *cut) decideCut(next *shardmap.Map, decision shardmap.Decision, openedShards []string) {
	c.record.Decision, c.record.DecisionEpoch, next.Move.Cut = decision, next.Epoch, nil
	c.publishMap(next)
	for _, shard := range openedShards {
		require.NoError(c.t, fence.ApplyDecision(c.t.Context(), c.admins[shard], &c.record))
	}
}

func (c *cluster) freezeTenant(tenantID int64) *cut {
	frozen := c.beginCut(tenantID, 0)
	require.NoError(c.t, frozen.freezeRanges(testTimeout))
	return frozen
}

// waitForBackend waits until a backend of shard satisfies condition on pg_stat_activity, and returns its process ID.
func (c *cluster) waitForBackend(shard, condition string) (processID int32) {
	require.Eventually(c.t, func() bool {
		sql := "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND " + condition
		return c.admins[shard].QueryRow(c.t.Context(), sql).Scan(&processID) == nil
	}, testTimeout, pollInterval, condition)
	return processID
}

func executeSQL(t testing.TB, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	require.NoError(t, tryExecute(t, conn, sql, arguments...), sql)
}

func tryExecute(t testing.TB, conn *pgx.Conn, sql string, arguments ...any) error {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// The stacks precede the timeout, which ends the statement's session.
	defer time.AfterFunc(testTimeout*9/10, func() { _ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1) }).Stop()
	_, err := conn.Exec(ctx, sql, arguments...)
	return err
}

func queryColumn[Value any](t testing.TB, conn *pgx.Conn, sql string, arguments ...any) []Value {
	t.Helper()
	rows, _ := conn.Query(t.Context(), sql, arguments...)
	values, err := pgx.CollectRows(rows, pgx.RowTo[Value])
	require.NoError(t, err, sql)
	return values
}

func requireCode(t testing.TB, expectedCode string, err error) {
	t.Helper()
	require.Equal(t, expectedCode, postgres.GetSQLState(err), fmt.Sprint(err))
}

func startAsync(run func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	return result
}

func executeAsync(t testing.TB, conn *pgx.Conn, sql string, arguments ...any) <-chan error {
	return startAsync(func() error { return tryExecute(t, conn, sql, arguments...) })
}

func requireHeld(t testing.TB, result <-chan error) {
	t.Helper()
	select {
	case err := <-result:
		require.Fail(t, "the request was not held", "result: %v", err)
	case <-time.After(heldDuration):
	}
}
