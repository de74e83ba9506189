package router_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// TestRun_RandomMessages sends valid messages in any order. The session must answer every Sync and leave no transaction open.
func TestRun_RandomMessages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 2, router.Options{MaxShardConnectionCount: 8})
	for id := range 6 {
		executeSQL(t, c.openConnection(), insertSQL, id, id%3, id%3)
	}
	c.startMove()
	c.freezeTenant(1).commitCut()
	texts := []string{
		"", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT", "ROLLBACK AND CHAIN", "SAVEPOINT a", "RELEASE a", "ROLLBACK TO a",
		"SET work_mem = '5MB'", "SET LOCAL timezone = 'EST5EDT'", "RESET ALL", "DISCARD ALL", "DEALLOCATE ALL", "SHOW work_mem", "SELECT 1 / 0",
		"SELECT id FROM items ORDER BY total", "SELECT id FROM items WHERE customer_id = 1 AND tenant_id = 1", "TABLE currencies",
		"UPDATE items SET total = 1 WHERE id = 1 RETURNING id", "UPDATE items SET total = 2 WHERE customer_id = 2 AND tenant_id = 2 RETURNING id",
	}
	steps := rapid.Custom(func(t *rapid.T) script {
		name, sql := rapid.SampledFrom([]string{"", "a"}).Draw(t, "name"), rapid.SampledFrom(texts).Draw(t, "sql")
		bind, execute :=
			&pgproto3.Bind{DestinationPortal: name}, &pgproto3.Execute{Portal: name, MaxRows: rapid.Uint32Range(0, 1).Draw(t, "rowLimit")}
		return rapid.SampledFrom([]script{
			buildQueries(sql), buildPipeline(sql), {&pgproto3.Parse{Query: sql}, bind, execute}, {bind}, {execute},
			{&pgproto3.Sync{}}, {&pgproto3.Flush{}},
			{&pgproto3.Describe{ObjectType: 'P', Name: name}}, {&pgproto3.Describe{ObjectType: 'S'}}, {&pgproto3.Close{ObjectType: 'P', Name: name}},
		}).Draw(t, "step")
	})
	conn := c.openConnection()
	for seed := range 300 {
		for _, step := range rapid.SliceOfN(steps, 5, 30).Example(seed) {
			sendMessages(t, conn, step...)
		}
		sendMessages(t, conn, append(script{&pgproto3.Sync{}}, buildQueries("ROLLBACK", "SELECT 'end'")...)...)
		receiveUntil(t, conn, `DataRow ["end"]`)
		require.Equal(t, []string{"CommandComplete SELECT 1", "ReadyForQuery &{73}"}, receiveUntil(t, conn, "ReadyForQuery"), "seed %d", seed)
	}
	for shard := range c.admins {
		c.waitForBackend(shard, "NOT EXISTS (SELECT FROM pg_stat_activity WHERE state LIKE 'idle in transaction%')")
	}
}

// FuzzRun_Startup sends any bytes as an unauthenticated client. The router must close the connection and never accept it.
func FuzzRun_Startup(f *testing.F) {
	startup := pgwire.AppendEncoded(nil, &pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion32, Parameters: map[string]string{"user": "a", "_pq_.b": "c"},
	})
	f.Add(startup)
	f.Add(pgwire.AppendEncoded(nil, &pgproto3.SSLRequest{}))
	f.Add(pgwire.AppendEncoded(nil, &pgproto3.GSSEncRequest{}))
	f.Add(pgwire.AppendEncoded(nil, &pgproto3.CancelRequest{ProcessID: 1, SecretKey: []byte{1, 2, 3, 4}}))
	c := startCluster(f, 1, 0, router.Options{})
	f.Fuzz(func(t *testing.T, input []byte) {
		client, err := net.Dial("tcp", c.address)
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
		_, _ = client.Write(input) // The router may already have refused a prefix.
		_ = client.(*net.TCPConn).CloseWrite()
		reply, err := io.ReadAll(client)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NotContains(t, string(reply), string(pgwire.AppendEncoded(nil, &pgproto3.AuthenticationOk{})))
	})
}
