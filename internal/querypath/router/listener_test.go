package router_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/listen"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const isFeedSQL = "query LIKE '%read_activity()'"

// listeningClient is a session of a router that records its notifications.
type listeningClient struct {
	*pgx.Conn
	t        testing.TB
	received []*pgconn.Notification
}

func (c *cluster) connectListener(address, sql string) *listeningClient {
	client, config := &listeningClient{t: c.t}, c.buildConfig(address)
	config.OnNotification = func(_ *pgconn.PgConn, received *pgconn.Notification) {
		client.received = append(client.received, received)
	}
	client.Conn = c.connectWith(config)
	executeSQL(c.t, client.Conn, sql)
	return client
}

// takePayloads returns the sorted payloads that have arrived since its last call.
func (l *listeningClient) takePayloads() string {
	var payloads []string
	for _, notification := range l.received {
		payloads = append(payloads, notification.Payload)
	}
	l.received = nil
	slices.Sort(payloads)
	return strings.Join(payloads, " ")
}

// waitForPayloads is takePayloads after the arrival of the notifications of all earlier commits, for which a LISTEN waits.
func (l *listeningClient) waitForPayloads() string {
	executeSQL(l.t, l.Conn, "LISTEN barrier")
	executeSQL(l.t, l.Conn, "UNLISTEN barrier")
	return l.takePayloads()
}

func (l *listeningClient) waitWhileIdle() error {
	ctx, cancel := context.WithTimeout(l.t.Context(), testTimeout)
	defer cancel()
	return l.PgConn().WaitForNotification(ctx)
}

func TestRun_ListenDeliversEachCommittedNotificationOnce(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, notificationSchemaSQL+`;
		CREATE FUNCTION announce(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('changes', $1); NOTIFY changes, 'z'; END $$`,
		"settings")
	sender, other := c.connectListener(c.address, "LISTEN changes"), c.connectListener(c.startRouter(c.view, router.Options{}), "LISTEN Changes")
	executeSQL(t, sender.Conn, "INSERT INTO items (id, customer_id, tenant_id, body) VALUES (1, $1, 1, 'a'), (2, $2, 1, 'b')",
		c.findCustomer(0), c.findCustomer(1))
	for _, mode := range scriptModes {
		for script, expectedPayloads := range map[string]string{
			`NOTIFY changes, 'it''s\'; NOTIFY "Changes", 'b'`:                                                                        `it's\`,
			"SELECT pg_notify('changes', 'a'), pg_catalog.pg_notify('changes', 'b'), announce('c')":                                  "a b c z",
			"BEGIN; NOTIFY changes, 'a'; SELECT pg_notify('changes', 'b'), announce('c'); ROLLBACK":                                  "",
			"BEGIN READ ONLY; NOTIFY changes, 'a'; NOTIFY changes, 'a'; END":                                                         "a",
			"BEGIN; SAVEPOINT s; NOTIFY changes, 'a'; ROLLBACK TO s; NOTIFY changes, 'b'; END":                                       "b",
			"BEGIN; NOTIFY changes, 'a'; INSERT INTO events VALUES (:b, 1, 'b'); NOTIFY changes, 'c'; END":                           "a b c",
			"BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO events VALUES (:b, 1, 'b'); NOTIFY changes, 'c'; END":                   "b c",
			"BEGIN; INSERT INTO events VALUES (:a, 1, 'a'), (:b, 1, 'b'); NOTIFY changes, 'b'; END":                                  "a b",
			"SELECT pg_notify('changes', body) FROM items ORDER BY id":                                                               "a b",
			"SELECT count(pg_notify('changes', body)) FROM items":                                                                    "a b",
			"SELECT pg_notify('changes', body) FROM items WHERE customer_id = :b LIMIT 1":                                            "b",
			"BEGIN; SELECT pg_notify('changes', body) FROM items; ROLLBACK":                                                          "",
			"UPDATE items SET total = 1 RETURNING pg_notify('changes', body)":                                                        "a b",
			"WITH added AS (INSERT INTO reviews VALUES (:b, 7) RETURNING *) SELECT pg_notify('changes', tenant_id::text) FROM added": "7",
			"DELETE FROM settings; INSERT INTO settings VALUES ('a')":                                                                "a",
		} {
			_, err := c.runScript(sender.Conn, mode, script)
			require.NoError(t, err, script)
			for _, own := range sender.received {
				require.Equal(t, sender.PgConn().PID(), own.PID, script)
			}
			require.Equal(t, expectedPayloads, sender.takePayloads(), script)
			require.Equal(t, expectedPayloads, other.waitForPayloads(), script)
		}
	}
	requireCode(t, "22023", tryExecute(t, sender.Conn, "NOTIFY changes, '"+strings.Repeat("a", 8000)+"'"))
	requireCode(t, "22012", tryExecute(t, sender.Conn, "NOTIFY changes, 'a'; SELECT 1 / 0"))
	requireCode(t, "0A000", tryExecute(t, sender.Conn, "SELECT pg_notify('changes', body) FROM items LIMIT 1"))
	requireCode(t, "0A000", tryExecute(t, sender.Conn, "SELECT pg_notify('changes', count(*)::text) FROM items"))
	requireCode(t, "0A000", tryExecute(t, sender.Conn, "SELECT pg_listening_channels()"))
	require.Empty(t, other.waitForPayloads())

	executeSQL(t, sender.Conn, "SELECT pg_notify($1, $2)", "changes", "idle")
	require.NoError(t, other.waitWhileIdle())
	require.Equal(t, "idle", other.takePayloads())
}

func TestRun_ListenFollowsTransactions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	sender, client := c.openConnection(), c.connectListener(c.address, "UNLISTEN *")
	c.connectListener(c.address, "LISTEN a; LISTEN b")
	for _, mode := range scriptModes {
		for script, expectedPayloads := range map[string]string{
			"LISTEN a; LISTEN b; LISTEN a": "a b",
			"BEGIN; LISTEN a; ROLLBACK":    "",
			"BEGIN; LISTEN a; SAVEPOINT s; LISTEN b; UNLISTEN a; ROLLBACK TO s; END":   "a",
			"BEGIN; SAVEPOINT s; LISTEN b; RELEASE s; SAVEPOINT t; ROLLBACK TO t; END": "b",
			"BEGIN; LISTEN a; END; BEGIN; UNLISTEN *; LISTEN b; END":                   "b",
			"BEGIN; LISTEN a; END; BEGIN; UNLISTEN a; ROLLBACK":                        "a",
		} {
			executeSQL(t, client.Conn, "DISCARD ALL")
			require.NoError(t, client.DeallocateAll(t.Context()))
			executeSQL(t, sender, "NOTIFY a, 'earlier'")
			_, err := c.runScript(client.Conn, mode, script)
			require.NoError(t, err, script)
			executeSQL(t, sender, "NOTIFY a, 'a'; NOTIFY b, 'b'")
			require.Equal(t, expectedPayloads, client.waitForPayloads(), script)
		}
	}
	executeSQL(t, client.Conn, "LISTEN c; NOTIFY c, 'own'")
	require.Equal(t, "own", client.takePayloads())

	executeSQL(t, client.Conn, "BEGIN")
	executeSQL(t, c.connectListener(c.address, "LISTEN c").Conn, "NOTIFY c, 'held'")
	executeSQL(t, client.Conn, "SELECT 1")
	require.Empty(t, client.takePayloads())
	executeSQL(t, client.Conn, "ROLLBACK")
	require.Equal(t, "held", client.takePayloads())

	requireCode(t, "23505", tryExecute(t, client.Conn, "LISTEN d; INSERT INTO items VALUES (1, 1, 1, 0, '', 1), (2, 1, 1, 0, '', 1)"))
	executeSQL(t, sender, "NOTIFY d, 'd'")
	require.Empty(t, client.waitForPayloads())
}

func TestRun_ListenersShareConnectionsAndABoundedBacklog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	for index := range 50 {
		c.connectListener(c.address, fmt.Sprint("LISTEN channel", index))
	}
	require.EqualValues(t, 2, c.countOnAllShards("SELECT count(*) FROM pg_stat_activity WHERE "+isFeedSQL))

	stalled, quiet, reading := c.connectListener(c.address, "LISTEN a"), c.connectListener(c.address, "LISTEN b"),
		c.connectListener(c.address, "LISTEN a")
	executeSQL(t, stalled.Conn, "BEGIN")
	executeSQL(t, quiet.Conn, "BEGIN")
	for range listen.MaxBacklogBytes/7_000_000 + 2 {
		executeSQL(t, reading.Conn, "SELECT count(pg_notify('a', n || repeat('x', 7000))) FROM generate_series(1, 1000) n")
		require.Len(t, reading.received, 1000)
		reading.received = nil
	}
	executeSQL(t, stalled.Conn, "COMMIT")
	stalled.requireTermination()
	executeSQL(t, quiet.Conn, "NOTIFY b, 'b'; COMMIT")
	require.Equal(t, "b", quiet.waitForPayloads())
}

func (c *cluster) terminateFeed(shard string) {
	executeSQL(c.t, c.admins[shard], "SELECT pg_terminate_backend($1, 10000)", c.waitForBackend(shard, isFeedSQL))
}

func TestRun_ListenerEndsOnlyIfItCanHaveMissedANotification(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, targetShardCount, router.Options{}, notificationSchemaSQL, "settings")
	sender, client := c.openConnection(), c.connectListener(c.address, "LISTEN changes")
	lateView, staleOptions := shardmap.NewView(c.view.GetState()), router.Options{HoldTimeout: 2 * time.Second}
	stale := c.connectListener(c.startRouter(shardmap.NewView(c.view.GetState()), staleOptions), "LISTEN changes")
	late := c.connectListener(c.startRouter(lateView, router.Options{HoldTimeout: 2 * testTimeout}), "LISTEN changes")
	c.startMove()
	newShard := findKeyShard(c.target, 1)
	c.terminateFeed(newShard) // It owns no range yet.
	c.waitForBackend(newShard, isFeedSQL+" AND state = 'idle'")
	for _, payload := range []string{"cut", "rollback", "recut"} {
		c.freezeTenant(1).commitCut()
		executeSQL(t, sender, "INSERT INTO events VALUES (1, 1, $1)", payload)
		require.Equal(t, payload, client.waitForPayloads())
	}

	stale.requireTermination()
	lateView.SetState(c.view.GetState())
	late.requireTermination()
	c.terminateFeed(newShard)
	client.requireTermination()

	client = c.connectListener(c.address, "LISTEN changes")
	executeSQL(t, sender, "INSERT INTO events VALUES (1, 1, 'reconnected')")
	require.Equal(t, "reconnected", client.waitForPayloads())
	c.updateState(func(state *shardmap.State) { setPrimary(t, state, state.Map.Current.Shards[0], c.servers[0].Address) })
	client.requireTermination()
}

func (l *listeningClient) requireTermination() {
	l.t.Helper()
	err := l.waitWhileIdle()
	for err == nil {
		err = l.waitWhileIdle()
	}
	requireCode(l.t, "57P01", err)
}
