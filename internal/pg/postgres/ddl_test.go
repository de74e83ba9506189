package postgres_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestRunLiveDDL_ReleasesTheLocksOfAPausedCaller(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	application := server.Connect(t)
	_, err := application.Exec(t.Context(), "CREATE TABLE public.items (id bigint); SET lock_timeout = '20s'")
	require.NoError(t, err)
	var insertErr error
	err = postgres.RunLiveDDL(t.Context(), server.Connect(t), func(tx pgx.Tx) error {
		_, err := tx.Exec(t.Context(), "ALTER TABLE public.items REPLICA IDENTITY FULL")
		require.NoError(t, err)
		_, insertErr = application.Exec(t.Context(), "INSERT INTO public.items VALUES (1)")
		return nil
	})
	require.NoError(t, insertErr)
	require.Error(t, err)
}

func TestRunLiveDDL_OutlastsOverlappingTransactions(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	conn := server.Connect(t)
	executeSQL(t, conn, "CREATE TABLE public.items (id integer)")
	// Each transaction begins before the previous one ends, so one of them always has over 100 ms left.
	var isStopped atomic.Bool
	var clients errgroup.Group
	for range 3 {
		client := server.Connect(t)
		clients.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				_, err = client.Exec(t.Context(), "DELETE FROM public.items; SELECT pg_sleep(0.3)")
			}
			return err
		})
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, postgres.RunLiveDDL(t.Context(), conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(t.Context(), "ALTER TABLE public.items REPLICA IDENTITY FULL")
		return err
	}))
	isStopped.Store(true)
	require.NoError(t, clients.Wait())
}

func changeIdentity(ctx context.Context, conn *pgx.Conn, tableName string) error {
	return postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "ALTER TABLE "+tableName+" REPLICA IDENTITY FULL")
		return err
	})
}

func TestRunLiveDDL_NamesALongTransactionWithoutQueueingBehindIt(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	conn, batch, writer := server.Connect(t), server.Connect(t), server.Connect(t)
	executeSQL(t, conn, "CREATE TABLE public.items (id integer)")
	executeSQL(t, batch, "SET application_name = nightly; BEGIN; INSERT INTO public.items VALUES (1)")
	result := make(chan error, 1)
	go func() { result <- changeIdentity(t.Context(), conn, "public.items") }()
	var heldDuration time.Duration
	for ; len(result) == 0; time.Sleep(20 * time.Millisecond) {
		startTime := time.Now()
		executeSQL(t, writer, "INSERT INTO public.items VALUES (2)")
		if duration := time.Since(startTime); duration > 50*time.Millisecond {
			heldDuration += duration
		}
	}
	err := <-result
	t.Logf("writes were held for %s in all", heldDuration)
	require.Less(t, heldDuration, 2*time.Second)
	require.True(t, postgres.IsLockTimeout(err))
	require.Regexp(t, fmt.Sprintf("backend %d .*'nightly'.* holds a lock on table public.items", batch.PgConn().PID()), err.Error())
	executeSQL(t, batch, "COMMIT")
	require.NoError(t, changeIdentity(t.Context(), conn, "public.items"))
}

// startWraparoundVacuums creates tables of role mover, and returns when each has an autovacuum that would take minutes.
func startWraparoundVacuums(t *testing.T, conn *pgx.Conn, tableNames ...string) {
	executeSQL(t, conn, "CREATE ROLE mover LOGIN PASSWORD 'secret' IN ROLE pg_read_all_stats, pg_signal_backend")
	for _, name := range tableNames {
		executeSQL(t, conn, fmt.Sprintf(`CREATE TABLE %s WITH (autovacuum_enabled = false, autovacuum_freeze_max_age = 100000, fillfactor = 10,
			autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1) AS SELECT generate_series(1, 50000) AS id;
			ALTER TABLE %[1]s OWNER TO mover`, name))
	}
	executeSQL(t, conn, "DO 'BEGIN FOR n IN 1..110000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'")
	executeSQL(t, conn, "ALTER SYSTEM SET autovacuum_naptime = 1")
	executeSQL(t, conn, "SELECT pg_reload_conf()")
	require.Eventually(t, func() bool {
		var vacuumCount int
		err := conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_stat_activity WHERE query ~ '^autovacuum:.*wraparound'").
			Scan(&vacuumCount)
		return err == nil && vacuumCount == len(tableNames)
	}, time.Minute, 20*time.Millisecond)
}

func TestRunLiveDDL_CancelsAWraparoundVacuum(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		conn := postgrestest.StartServer(t).Connect(t)
		startWraparoundVacuums(t, conn, "public.altered", "public.indexed", "public.endangered")
		require.NoError(t, changeIdentity(t.Context(), conn, "public.altered"))

		executeSQL(t, conn, "SET lock_timeout = '20s'")
		require.NoError(t, postgres.ExecuteConcurrentDDL(t.Context(), conn, "CREATE INDEX CONCURRENTLY ON public.indexed (id)"))

		executeSQL(t, conn, "ALTER ROLE CURRENT_USER SET vacuum_failsafe_age = 100000")
		require.ErrorContains(t, changeIdentity(t.Context(), conn, "public.endangered"), "has reached its failsafe age")
	})
}

func TestRunLiveDDL_CancelsAWraparoundVacuumWithoutASuperuser(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		superuser := postgrestest.StartServer(t).Connect(t)
		startWraparoundVacuums(t, superuser, "public.items")
		config := superuser.Config()
		config.User, config.Password, config.RuntimeParams, config.AfterConnect = "mover", "secret", nil, nil
		conn, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer conn.Close(t.Context())
		require.ErrorContains(t, changeIdentity(t.Context(), conn, "public.items"), `role "mover" may not cancel it`)

		if postgres.GetMajorVersion(conn.PgConn()) >= 18 {
			executeSQL(t, superuser, "GRANT pg_signal_autovacuum_worker TO mover")
		} else {
			executeSQL(t, superuser, "CREATE DATABASE postgres TEMPLATE template0")
			config := superuser.Config()
			config.Database = "postgres"
			maintenance, err := pgx.ConnectConfig(t.Context(), config)
			require.NoError(t, err)
			defer maintenance.Close(t.Context())
			executeSQL(t, maintenance, `CREATE FUNCTION public.pgrekey_cancel_autovacuum(integer) RETURNS boolean SECURITY DEFINER
				RETURN (SELECT pg_cancel_backend(pid) FROM pg_stat_get_activity($1) WHERE backend_type = 'autovacuum worker')`)
		}
		require.NoError(t, changeIdentity(t.Context(), conn, "public.items"))
	})
}
