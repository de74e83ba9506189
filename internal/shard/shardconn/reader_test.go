package shardconn_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// openReader returns a Reader of the group of servers, whose first element is the primary of conn.
func openReader(t *testing.T, conn *pgx.Conn, servers ...*postgrestest.Server) *shardconn.Reader {
	primary := servers[0]
	state := &shardmap.State{Map: &shardmap.Map{Database: postgrestest.Database}, Hosts: map[string]*shardmap.Host{}}
	group := &shardmap.Group{}
	for _, server := range servers {
		config := primary.Connector.BuildConfig(server.Address, postgrestest.Database)
		state.Hosts[server.Address] = &shardmap.Host{Address: config.Host}
		group.Replicas = append(group.Replicas, shardmap.Replica{Host: server.Address, Port: int(config.Port)})
	}
	reader, err := shardconn.OpenReader(t.Context(), conn, shardconn.ListStandbys(primary.Connector, state, group))
	require.NoError(t, err)
	return reader
}

func TestOpenReader_SkipsAStandbyWithAnotherHistory(t *testing.T) {
	t.Parallel()
	primaries := postgrestest.StartServers(t, 2)
	primary, conn := primaries[0], primaries[0].Connect(t)
	standby := primary.StartStandby(t, "first_standby")
	primary.StartStandby(t, "second_standby")
	postgrestest.SetStandbyNames(t, conn, "ANY 2 (first_standby, second_standby)")
	_, err := conn.Exec(t.Context(), "CREATE TABLE public.items AS SELECT 1")
	require.NoError(t, err)
	// The other server's standby then has the higher replay position.
	_, err = primaries[1].Connect(t).Exec(t.Context(), "SELECT pg_create_restore_point('a'), pg_switch_wal() FROM generate_series(1, 16)")
	require.NoError(t, err)

	reader := openReader(t, conn, primary, primaries[1].StartStandby(t, "diverged_standby"), standby)
	defer reader.Close(t.Context())
	var rowCount int
	require.NoError(t, reader.Conn.QueryRow(t.Context(), "SELECT count(*) FROM public.items").Scan(&rowCount))
	require.Equal(t, 1, rowCount)
	require.True(t, reader.IsStandby)
}

func TestReader_ScanTable_ContinuesOnTheNextServer(t *testing.T) {
	t.Parallel()
	const rowCount = 60000
	primary := postgrestest.StartServer(t)
	conn := primary.Connect(t)
	servers := []*postgrestest.Server{primary, primary.StartStandby(t, "first_standby"), primary.StartStandby(t, "second_standby")}
	postgrestest.SetStandbyNames(t, conn, "ANY 1 (first_standby, second_standby)")
	_, err := conn.Exec(t.Context(), "CREATE TABLE public.items AS SELECT repeat('x', 1000) FROM generate_series(1, $1::integer)", rowCount)
	require.NoError(t, err)
	require.Eventually(t, func() (isCurrent bool) {
		query := "SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming' AND replay_lsn = pg_current_wal_flush_lsn()"
		return conn.QueryRow(t.Context(), query).Scan(&isCurrent) == nil && isCurrent
	}, time.Minute, 20*time.Millisecond)
	reader := openReader(t, conn, servers...)
	defer reader.Close(t.Context())

	var scannedCount int
	var areStandbys []bool
	require.NoError(t, reader.ScanTable(t.Context(), "public.items", func(ctx context.Context, conn *pgx.Conn, condition string) error {
		var chunkCount int
		if err := conn.QueryRow(ctx, "SELECT count(*) FROM public.items WHERE "+condition).Scan(&chunkCount); err != nil {
			return err
		}
		scannedCount, areStandbys = scannedCount+chunkCount, append(areStandbys, reader.IsStandby)
		if reader.IsStandby {
			require.NoError(t, servers[len(areStandbys)].Instance.Kill())
		}
		return nil
	}))
	require.Equal(t, rowCount, scannedCount)
	require.Equal(t, []bool{true, true, false, false}, areStandbys[:4])

	rewriteTable := sync.OnceValue(func() error {
		_, err := conn.Exec(t.Context(), "SET synchronous_commit = local")
		return errors.Join(err, conn.PgConn().Exec(t.Context(), "VACUUM FULL public.items").Close())
	})
	err = reader.ScanTable(t.Context(), "public.items", func(context.Context, *pgx.Conn, string) error { return rewriteTable() })
	require.ErrorIs(t, err, shardconn.ErrRewritten)
}
