package differential_test

import (
	"context"
	"io"
	"net"
	"net/url"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	staleClientCount, staleStatementCount = 16, 320
	// staleRouterPort is unused at the address of a controller, which no other cluster has.
	staleRouterPort = "7499"
	// storedCodeSQL has the ways in which a statement reaches a table without naming it or a function that reads it.
	storedCodeSQL = `CREATE OPERATOR @@@ (RIGHTARG = text, FUNCTION = get_rate);
		CREATE FUNCTION apply_operator(text) RETURNS integer STABLE RETURN @@@ $1;
		CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = apply_operator);
		CREATE TYPE price AS (amount integer, code text);
		CREATE FUNCTION convert_price(price) RETURNS integer STABLE RETURN $1.amount * get_rate($1.code);
		CREATE CAST (price AS integer) WITH FUNCTION convert_price;
		CREATE DOMAIN known_code AS text CHECK (get_rate(VALUE) IS NOT NULL);
		CREATE FUNCTION add_rate(integer, text) RETURNS integer STABLE RETURN $1 + get_rate($2);
		CREATE AGGREGATE sum_rates(text) (SFUNC = add_rate, STYPE = integer, INITCOND = 0);
		CREATE VIEW rate_alert AS SELECT 1 AS level WHERE EXISTS (SELECT FROM currencies WHERE rate > 100);`
)

var storedCodeReads = []string{
	"SELECT @@@ 'USD'", "SELECT ### 'USD'", "SELECT apply_operator('USD')", "SELECT ROW(5, 'USD')::price::integer",
	"SELECT 'USD'::known_code", "TABLE rate_alert", "VALUES (get_rate('USD')) LIMIT 0", "SELECT sum_rates('USD')",
}

// A router that has missed a retirement reaches only closed shards, so it must answer no statement that uses a table.
func TestRouter_AnswersNothingUnderAStaleMap(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	binary, err := harness.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	g := newGenerator(*firstSeed)
	g.sql += storedCodeSQL
	c := startComparison(t, binary, g, []string{"--assume-unique", "all"})
	for range initialRowCount / 5 {
		c.compareStatement(g.generateInitialInsert())
	}
	require.NoError(t, c.runScript(step{script: startCommand + " --wait", expectedPhase: tempcluster.PhaseStreaming}))

	routerContext, disconnectRouter := context.WithCancel(t.Context())
	defer disconnectRouter()
	c.router = c.startProxiedRouter(routerContext, binary)
	statements := make(chan *statement, staleStatementCount)
	for _, sql := range storedCodeReads {
		s := &statement{sql: sql, mustBeRouted: true}
		require.Empty(t, c.compareStatement(s).SQLState, sql)
		statements <- s
	}
	for len(statements) < staleStatementCount {
		g.ownerIndex = g.IntN(ownerCount)
		s := g.generateStatement(selectOne(g.Rand, g.generateRead, g.generateWrite, g.generateRelationalStatement,
			g.generateGatedRead, g.generateGatedRead))
		if c.compareStatement(s).SQLState == "" {
			statements <- s
		}
	}
	close(statements)
	staleDSN := c.formatRouterDSN(c.router.Conn().RemoteAddr().String())
	var staleClients []*client
	for range staleClientCount {
		staleClients = append(staleClients, c.openConnection(staleDSN))
		require.NoError(t, staleClients[len(staleClients)-1].Exec(t.Context(), "SET statement_timeout = '250ms'").Close())
	}

	disconnectRouter()
	require.NoError(t, c.runScript(step{script: "cutover; retire --yes", expectedPhase: tempcluster.PhaseRetired}))
	var clients sync.WaitGroup
	for _, stale := range staleClients {
		clients.Go(func() {
			for s := range statements {
				actual, _ := stale.executeSQL(t.Context(), s)
				assert.NotEmpty(t, actual.SQLState, "mode %d: %s", s.mode, s.sql)
			}
		})
	}
	clients.Wait()
}

// generateGatedRead returns a read in which a condition or a limit can be decided before any scan.
func (g *generator) generateGatedRead() string {
	keys := g.formatBothKeys("")
	rows := selectOne(g.Rand, g.tables...).name + " WHERE " + keys
	subquery := "SELECT total FROM " + g.selectText(rows, "positive_rows WHERE "+keys)
	condition := g.selectText("1 = 0", "EXISTS ("+subquery+" AND total > 500)", "NOT EXISTS ("+subquery+")",
		"(SELECT max(rate) FROM currencies) > 100", "EXISTS (TABLE rate_alert)")
	count := "(SELECT count(*) FROM (" + subquery + ") AS counted)"
	return g.selectText(
		"SELECT "+count+" WHERE "+condition,
		"SELECT count(*), "+count+" FROM "+rows+" AND "+condition,
		"SELECT id, "+count+" FROM "+rows+" AND "+condition+" ORDER BY id"+g.selectText(" LIMIT 3", " LIMIT 0", " OFFSET 1", " FOR UPDATE"),
		"SELECT "+count+" FROM rate_alert, "+rows,
		"SELECT "+count+" WHERE "+condition+" UNION SELECT id FROM "+rows+" AND false")
}

// startProxiedRouter returns a session of a further router, which loses its connections to the controllers when ctx ends.
func (c *comparison) startProxiedRouter(ctx context.Context, binary string) *client {
	cluster, err := config.LoadCluster(c.cluster.GetConfigPath())
	require.NoError(c.t, err)
	for index, controller := range cluster.Controllers {
		cluster.Controllers[index].EtcdClientPort = startProxy(ctx, c.t, controller.Address, controller.EtcdClientPort)
	}
	cluster.MonitoringAddresses = nil
	path, address := filepath.Join(c.t.TempDir(), "cluster.yaml"), net.JoinHostPort(cluster.Controllers[0].Address, staleRouterPort)
	require.NoError(c.t, config.WriteYAML(path, cluster))
	router := exec.CommandContext(c.t.Context(), binary, "router", "--config", path, "--name", "stale", "--listen", address)
	require.NoError(c.t, router.Start())
	c.t.Cleanup(func() { _ = router.Wait() }) // The end of the test's context has killed it.
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		conn, err := pgconn.Connect(ctx, c.formatRouterDSN(address))
		require.NoError(t, err)
		require.NoError(t, conn.Close(ctx))
	}, time.Minute, 100*time.Millisecond)
	return c.openConnection(c.formatRouterDSN(address))
}

func (c *comparison) formatRouterDSN(address string) string {
	dsn, err := url.Parse(c.routerDSN)
	require.NoError(c.t, err)
	dsn.Host = address
	return dsn.String()
}

// startProxy returns another port of host that forwards to port. It closes all connections when ctx ends.
func startProxy(ctx context.Context, t *testing.T, host string, port int) int {
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", net.JoinHostPort(host, "0"))
	require.NoError(t, err)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	forwardBytes := func(destination, source net.Conn) {
		context.AfterFunc(ctx, func() { _ = source.Close() })
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			upstream, err := (&net.Dialer{}).DialContext(ctx, "tcp", net.JoinHostPort(host, strconv.Itoa(port)))
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go forwardBytes(upstream, accepted)
			go forwardBytes(accepted, upstream)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}
