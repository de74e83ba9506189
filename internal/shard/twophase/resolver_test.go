package twophase_test

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

const (
	// testTimeout only bounds a test that has failed.
	testTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// participant runs each batch within Send.
type participant struct {
	shard string
	conn  *pgx.Conn
	err   error
}

func (p *participant) GetShard() string { return p.shard }

func (p *participant) Send(statements ...twophase.Statement) {
	batch := &pgconn.Batch{}
	for _, statement := range statements {
		var values [][]byte
		for _, argument := range statement.Arguments {
			values = append(values, []byte(argument))
		}
		batch.ExecParams(statement.SQL, values, nil, nil, nil)
	}
	p.err = p.conn.PgConn().ExecBatch(context.Background(), batch).Close()
}

func (p *participant) Receive() error { return p.err }

// cluster has three attached shards, whose administrator is not a superuser.
type cluster struct {
	t       *testing.T
	servers []*postgrestest.Server
	admins  []*pgx.Conn
	state   *shardmap.State
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{t: t, servers: postgrestest.StartServers(t, 3)}
	credentials := c.servers[0].Credentials
	c.state = &shardmap.State{Groups: map[string]*shardmap.Group{}, Map: &shardmap.Map{
		Database: postgrestest.Database, Roles: []auth.Role{{Name: credentials.ApplicationUser, Password: credentials.ApplicationPassword}},
	}}
	login := credentials.BuildAdministratorLogin()
	login.Name, login.Password = "mover", "secret"
	for index, server := range c.servers {
		c.admins = append(c.admins, server.Connect(t))
		_, err := c.admins[index].Exec(t.Context(), `CREATE ROLE mover LOGIN PASSWORD 'secret' IN ROLE pg_signal_backend;
			CREATE SCHEMA pgrekey AUTHORIZATION mover; GRANT USAGE ON SCHEMA pgrekey TO PUBLIC;
			CREATE TABLE public.marks (id integer); GRANT ALL ON public.marks TO PUBLIC;
			SET LOCAL ROLE mover;`+twophase.SchemaSQL+twophase.NotificationSQL)
		require.NoError(t, err)
		shard := shardmap.FormatShardName(1, index)
		c.state.Groups[shard] = &shardmap.Group{
			Name: shard, Attachment: &shardmap.Attachment{Addresses: []string{server.Address}, Login: login, AgentHost: "host"},
		}
	}
	return c
}

func (c *cluster) startResolver(state *shardmap.State) {
	c.startResolverOnView(shardmap.NewView(state), 0)
}

func (c *cluster) startResolverOnView(view *shardmap.View, scanInterval time.Duration) {
	resolver := &twophase.Resolver{
		Host: "host", View: view, Shards: twophase.PostgresShards{View: view, Connector: c.servers[0].Connector}, ScanInterval: scanInterval,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)), DecisionRetention: 100 * time.Millisecond,
	}
	ctx, isStopped := c.t.Context(), make(chan struct{})
	go func() { defer close(isStopped); resolver.Run(ctx) }()
	c.t.Cleanup(func() { <-isStopped })
}

// prepareMark inserts id on every shard as the application, and runs the protocol up to the decision.
func (c *cluster) prepareMark(id int) (transaction *twophase.Transaction, coordinator *pgx.Conn) {
	var participants []twophase.Participant
	for index, server := range c.servers {
		connConfig := server.Connector.BuildConfig(server.Address, postgrestest.Database)
		connConfig.User, connConfig.Password = server.Credentials.ApplicationUser, server.Credentials.ApplicationPassword
		conn, err := pgx.ConnectConfig(c.t.Context(), connConfig)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = conn.Close(context.Background()) })
		_, err = conn.Exec(c.t.Context(), "BEGIN; INSERT INTO public.marks VALUES ("+strconv.Itoa(id)+")")
		require.NoError(c.t, err)
		participants = append(participants, &participant{shard: shardmap.FormatShardName(1, index), conn: conn})
	}
	transaction = twophase.NewTransaction(participants)
	require.NoError(c.t, transaction.Prepare([]twophase.Statement{{SQL: "SET CONSTRAINTS ALL IMMEDIATE"}}, nil))
	return transaction, participants[0].(*participant).conn
}

func (c *cluster) countRows(source string) (counts []int) {
	counts = make([]int, len(c.admins))
	for index, admin := range c.admins {
		require.NoError(c.t, admin.QueryRow(c.t.Context(), "SELECT count(*) FROM "+source).Scan(&counts[index]))
	}
	return counts
}

func (c *cluster) waitUntilEmpty(source string) {
	require.Eventually(c.t, func() bool {
		counts := c.countRows(source)
		return counts[0]+counts[1]+counts[2] == 0
	}, testTimeout, pollInterval, source)
}

func TestResolver_Run(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const decidedID, abandonedID, pausedID, finishedID = 1, 2, 3, 4
	decided, _ := c.prepareMark(decidedID)
	require.NoError(t, decided.Decide())
	_, abandoned := c.prepareMark(abandonedID)
	require.NoError(t, abandoned.Close(t.Context()))
	paused, _ := c.prepareMark(pausedID)
	finished, _ := c.prepareMark(finishedID)
	require.NoError(t, finished.Decide())
	require.Empty(t, finished.Finish())
	require.ErrorContains(t, twophase.WaitUntilFinished(t.Context(), c.admins[1], 0), "is in doubt")
	// Another program's prepared transaction is left alone.
	_, err := c.admins[1].Exec(t.Context(), "BEGIN; PREPARE TRANSACTION 'pgrekey:other'")
	require.NoError(t, err)

	c.startResolver(c.state)
	require.NoError(t, twophase.WaitUntilFinished(t.Context(), c.admins[1], testTimeout))
	c.waitUntilEmpty("pg_prepared_xacts WHERE gid <> 'pgrekey:other'")
	require.ErrorIs(t, paused.Decide(), twophase.ErrInDoubt)
	require.Equal(t, []int{2, 2, 2}, c.countRows("public.marks"))
	require.Equal(t, []int{2, 2, 2}, c.countRows("public.marks WHERE id IN (1, 4)"))
	require.Equal(t, []int{0, 1, 0}, c.countRows("pg_prepared_xacts"))
	c.waitUntilEmpty("pgrekey.commit_decision")
}

func TestResolver_SendsAbandonedNotifications(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, err := c.admins[1].Exec(t.Context(),
		"LISTEN changes; INSERT INTO pgrekey.queued_notification (channel, payload) VALUES ('changes', 'a')")
	require.NoError(t, err)
	c.startResolver(c.state)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	notification, err := c.admins[1].WaitForNotification(ctx)
	require.NoError(t, err)
	require.Equal(t, "a", notification.Payload)
	c.waitUntilEmpty("pgrekey.queued_notification")
}

func TestResolver_KeepsDecisionForUnreachableParticipant(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	decided, _ := c.prepareMark(1)
	require.NoError(t, decided.Decide())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, errors.Join(err, listener.Close()))
	shard := shardmap.FormatShardName(1, 2)
	attachment := *c.state.Groups[shard].Attachment
	attachment.Addresses = []string{listener.Addr().String()}
	partial := &shardmap.State{Map: c.state.Map, Groups: maps.Clone(c.state.Groups)}
	partial.Groups[shard] = &shardmap.Group{Name: shard, Attachment: &attachment}

	c.startResolver(partial)
	require.NoError(t, twophase.WaitUntilFinished(t.Context(), c.admins[1], testTimeout))
	time.Sleep(500 * time.Millisecond) // Several collections.
	require.Equal(t, []int{1, 0, 0}, c.countRows("pgrekey.commit_decision"))
	c.startResolver(c.state)
	c.waitUntilEmpty("pg_prepared_xacts")
	require.Equal(t, []int{1, 1, 1}, c.countRows("public.marks"))
}

// A decision that no standby has can be lost in a failover, so no participant may act on it.
func TestResolver_IgnoresUnreplicatedDecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	decided, _ := c.prepareMark(1)
	require.NoError(t, decided.Decide())
	postgrestest.SetStandbyNames(t, c.admins[0], "missing")
	c.startResolver(c.state)
	for range 2 { // The second wait shows that the resolver did not accept the canceled one.
		require.Eventually(t, func() bool {
			tag, err := c.admins[0].Exec(t.Context(),
				"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%read_decision%'")
			return err == nil && tag.RowsAffected() > 0
		}, testTimeout, pollInterval)
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, []int{0, 1, 1}, c.countRows("pg_prepared_xacts"))
	}
	postgrestest.SetStandbyNames(t, c.admins[0], "")
	c.waitUntilEmpty("pg_prepared_xacts")
	require.Equal(t, []int{1, 1, 1}, c.countRows("public.marks"))
}

// Only the first scan is periodic, so the new primary must cause the one that resolves the second transaction.
func TestResolver_ResolvesWhenTheCoordinatorHasANewPrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	view := shardmap.NewView(c.state)
	decided, _ := c.prepareMark(1)
	require.NoError(t, decided.Decide())
	c.startResolverOnView(view, time.Hour)
	c.waitUntilEmpty("pg_prepared_xacts")
	c.waitUntilEmpty("pgrekey.commit_decision")

	_, coordinator := c.prepareMark(2)
	_, err := coordinator.Exec(t.Context(), "ROLLBACK") // Unlike Close, it returns after the lock's release.
	require.NoError(t, err)
	group := *c.state.Groups[shardmap.FormatShardName(1, 0)]
	group.Term++
	state := &shardmap.State{Map: c.state.Map, Groups: maps.Clone(c.state.Groups)}
	state.Groups[group.Name] = &group
	view.SetState(state)
	c.waitUntilEmpty("pg_prepared_xacts")
	require.Equal(t, []int{1, 1, 1}, c.countRows("public.marks"))
}
