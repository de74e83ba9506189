package physical_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

const (
	schemaSQL = `CREATE TABLE public.items AS SELECT id, repeat('x', 1000) AS body, 0 AS version FROM generate_series(1, 30000) AS id;
		CREATE INDEX ON public.items (version); CREATE TABLE public.replaced AS SELECT 0 AS id`
	changeSQL = `UPDATE public.items SET version = version + 1 WHERE id %% 500 = %[1]d %% 500;
		DELETE FROM public.items WHERE id > 30000 - %[1]d;
		DROP TABLE public.replaced; CREATE TABLE public.replaced AS SELECT generate_series(1, %[1]d) AS id`
	digestQuery = `SELECT concat_ws(' ', (SELECT sum(hashtext(items::text)) FROM public.items), (SELECT sum(id) FROM public.replaced),
		(SELECT sum(version) FROM public.items WHERE version > 0))`
)

var errInterrupted = errors.New("interrupted by the test")

func executeSQL(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		require.NoError(t, conn.PgConn().Exec(t.Context(), statement).Close(), statement)
	}
}

func queryText(t *testing.T, conn *pgx.Conn, query string) (text string) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), query).Scan(&text))
	return text
}

func waitForReplay(t *testing.T, primary, standby *pgx.Conn) {
	t.Helper()
	query := "SELECT (pg_last_wal_replay_lsn() >= '" + queryText(t, primary, "SELECT pg_current_wal_flush_lsn()::text") + "')::text"
	for deadline := time.Now().Add(time.Minute); queryText(t, standby, query) != "true"; time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), query)
	}
}

// runBatches lets a backup of primary copy batchCount batches, half of them from standby if that is not nil.
// It returns the bytes that remained at the first call of PrepareBatch and at the last, which is 0 for a finished backup.
func runBatches(t *testing.T, copied *postgres.Instance, primary, standby *postgrestest.Server, timeline uint32) (first, last int64) {
	t.Helper()
	const batchCount = 4
	var remaining []int64
	backup := &physical.Backup{
		Directory: physical.Directory(copied.GetDataPath()), Primary: primary.Connect(t),
		Timeline: timeline, BatchDuration: 5 * time.Millisecond,
		WALSource: physical.Source{Config: primary.Connector.BuildConfig(primary.Address, postgrestest.Database)},
		PrepareBatch: func(_ context.Context, remainingBytes int64) (config *pgx.ConnConfig, err error) {
			// A backup without any WAL starts again.
			for physical.Directory(copied.GetDataPath()).FindLastSegment().Timeline == 0 && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			remaining = append(remaining, remainingBytes)
			if len(remaining) > batchCount {
				return nil, errInterrupted
			} else if standby != nil && len(remaining)%2 == 0 {
				config = standby.Connector.BuildConfig(standby.Address, postgrestest.Database)
			}
			return config, nil
		},
	}
	defer backup.Primary.Close(t.Context())
	if err := backup.Run(t.Context()); err != nil {
		require.ErrorIs(t, err, errInterrupted)
		return remaining[0], max(remaining[batchCount], 1)
	}
	return remaining[0], 0
}

// Pages that changed between two sessions would have no image in the WAL.
func TestBackup_StartsAgainWithoutFullPageWrites(t *testing.T) {
	t.Parallel()
	primary := postgrestest.StartServer(t)
	executeSQL(t, primary.Connect(t), "ALTER SYSTEM SET full_page_writes = off", "SELECT pg_reload_conf()", schemaSQL)
	copied := &postgres.Instance{Directory: postgrestest.CreateTempDirectory(t)}
	_, remainingBytes := runBatches(t, copied, primary, nil, 1)
	resumedBytes, _ := runBatches(t, copied, primary, nil, 1)
	require.Greater(t, resumedBytes, remainingBytes)
}

func TestBackup_ContinuesAfterInterruptionsAndAFailover(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		former := postgrestest.StartServer(t)
		successor := former.StartStandby(t, "successor")
		formerConn, successorConn := former.Connect(t), successor.Connect(t)
		executeSQL(t, formerConn, schemaSQL, "CHECKPOINT")
		waitForReplay(t, formerConn, successorConn)
		copied, instance := *former, *former.Instance
		instance.Directory = filepath.Join(postgrestest.CreateTempDirectory(t), "copy")
		instance.Address = postgrestest.GenerateLoopbackHost() + ":7500"
		copied.Address = instance.Address
		require.NoError(t, instance.CreateDirectory())

		round := 1
		totalBytes, validBytes := runBatches(t, &instance, former, successor, 1)
		for ; validBytes > totalBytes*2/3; round++ {
			executeSQL(t, formerConn, fmt.Sprintf(changeSQL, round), "VACUUM public.items", "CHECKPOINT")
			_, validBytes = runBatches(t, &instance, former, successor, 1)
		}
		executeSQL(t, formerConn, fmt.Sprintf(changeSQL, round))
		waitForReplay(t, formerConn, successorConn)
		executeSQL(t, successorConn, "SELECT pg_promote()")
		// No WAL of the successor repairs these pages.
		executeSQL(t, formerConn, "DELETE FROM public.items", "VACUUM (TRUNCATE false) public.items", "CHECKPOINT")
		_, divergedBytes := runBatches(t, &instance, former, nil, 1)
		require.Less(t, divergedBytes, validBytes)

		resumedBytes, remainingBytes := runBatches(t, &instance, successor, nil, 2)
		require.InDelta(t, validBytes, resumedBytes, 1e6, "only the batches after the fork are repeated")
		for ; remainingBytes > 0; round++ {
			executeSQL(t, successorConn, fmt.Sprintf(changeSQL, round), "VACUUM public.items", "CHECKPOINT")
			_, remainingBytes = runBatches(t, &instance, successor, nil, 2)
		}

		t.Cleanup(func() { require.NoError(t, instance.Kill()) })
		require.NoError(t, instance.WriteDataFile(postgres.StandbySignalName, ""))
		require.NoError(t, instance.WriteConfiguration(postgrestest.BuildSettings(instance.Installation)))
		postmaster, err := instance.Start()
		require.NoError(t, err)
		require.NoError(t, instance.WaitUntilReady(t.Context(), postmaster))
		require.Equal(t, queryText(t, successorConn, digestQuery), queryText(t, copied.Connect(t), digestQuery))
	})
}
