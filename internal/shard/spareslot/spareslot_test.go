package spareslot_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

const (
	streamName  = spareslot.StreamPrefix + "2_1"
	waitTimeout = time.Minute
)

// fixture is a primary with the table items, and a standby.
type fixture struct {
	t                        *testing.T
	primary, standby         *postgrestest.Server
	primaryConn, standbyConn *pgx.Conn
}

func createFixture(t *testing.T, isOldestVersion bool) *fixture {
	t.Parallel()
	f := &fixture{t: t, primary: postgrestest.StartServer(t)}
	if isOldestVersion {
		installation, err := postgres.OpenInstallation("/usr/lib/postgresql/15/bin")
		if err != nil {
			postgrestest.SkipOldestVersion(t, err)
			t.SkipNow()
		}
		f.primary = f.primary.StartPeer(t, installation)
	}
	f.primaryConn = f.primary.Connect(t)
	f.executeSQL(f.primaryConn, "CREATE TABLE public.items (id integer PRIMARY KEY)", "CREATE PUBLICATION items FOR TABLE public.items")
	f.standby = f.primary.StartStandby(t, "standby")
	f.standbyConn = f.standby.Connect(t)
	return f
}

func (f *fixture) executeSQL(conn *pgx.Conn, statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		_, err := conn.Exec(f.t.Context(), statement)
		require.NoError(f.t, err, statement)
	}
}

func (f *fixture) queryText(conn *pgx.Conn, query string) (value string) {
	f.t.Helper()
	require.NoError(f.t, conn.QueryRow(f.t.Context(), "SELECT coalesce(("+query+")::text, '')").Scan(&value), query)
	return value
}

func (f *fixture) waitForStandby(query string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.queryText(f.standbyConn, query) == "true" }, waitTimeout, 10*time.Millisecond, query)
}

func (f *fixture) waitForReplay() {
	f.waitForStandby("SELECT pg_last_wal_replay_lsn() >= '" + f.queryText(f.primaryConn, "SELECT pg_current_wal_flush_lsn()") + "'")
}

func buildConfig(server *postgrestest.Server) *pgx.ConnConfig {
	return server.Connector.BuildConfig(server.Address, postgrestest.Database)
}

// installFile does what the agent of a standby of version 15 does.
func (f *fixture) installFile() {
	instance := f.standby.Instance
	if instance.Installation.MajorVersion >= spareslot.FirstStandbyDecodingVersion {
		return
	}
	require.NoError(f.t, instance.Kill())
	require.NoError(f.t, spareslot.WriteStateFile(f.t.Context(), f.primaryConn, instance))
	postmaster, err := instance.Start()
	require.NoError(f.t, err)
	require.NoError(f.t, instance.WaitUntilReady(f.t.Context(), postmaster))
	f.standbyConn = f.standby.Connect(f.t)
}

func (f *fixture) startKeeper() (stop func()) {
	return f.runInBackground(&spareslot.Keeper{Primary: buildConfig(f.primary), Server: buildConfig(f.standby), IsRequired: true})
}

func (f *fixture) runInBackground(keeper *spareslot.Keeper) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	stopped := make(chan bool)
	go func() {
		defer close(stopped)
		for timeutil.Sleep(ctx, time.Millisecond) == nil {
			_ = keeper.Run(ctx) // It fails while CanTakeOver uses the slot.
		}
	}()
	return func() { cancel(); <-stopped }
}

func (f *fixture) confirmStream() (position string) {
	return f.queryText(f.primaryConn, "SELECT end_lsn FROM pg_replication_slot_advance('"+streamName+"', pg_current_wal_flush_lsn())")
}

func (f *fixture) promoteAndRestore() {
	f.waitForReplay()
	f.executeSQL(f.standbyConn, "SELECT pg_promote()")
	require.NoError(f.t, spareslot.RestoreSlot(f.t.Context(), f.standbyConn, streamName, 0))
}

func TestKeeper_RequestsThatTheStreamReachesANewSpareSlot(t *testing.T) {
	f := createFixture(t, false)
	f.executeSQL(f.primaryConn, "SELECT pg_create_logical_replication_slot('"+streamName+"', 'pgoutput')",
		"INSERT INTO public.items VALUES (1)")
	f.waitForReplay()
	f.installFile()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var requestedLSN walpos.LSN
	keeper := &spareslot.Keeper{Primary: buildConfig(f.primary), Server: buildConfig(f.standby), IsRequired: true}
	keeper.RequestStreamAdvance = func(position walpos.LSN) {
		requestedLSN = position
		cancel()
	}
	require.ErrorIs(t, keeper.Run(ctx), context.Canceled)
	require.Equal(t, f.queryText(f.standbyConn, "SELECT confirmed_flush_lsn FROM pg_replication_slots"), requestedLSN.String())
}

func TestKeeper_MakesASlotConsistentOnAnIdleShard(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"stream at the slot": "SELECT", "stream after the slot": "INSERT INTO public.items VALUES (1)"} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, true)
			f.executeSQL(f.primaryConn, "SELECT pg_create_logical_replication_slot('"+streamName+"', 'pgoutput')")
			f.installFile()
			f.executeSQL(f.primaryConn, statement)
			f.confirmStream()
			f.waitForReplay()
			keeper := &spareslot.Keeper{Primary: buildConfig(f.primary), Server: buildConfig(f.standby), IsRequired: true}
			var requestTime atomic.Pointer[time.Time]
			requestTime.Store(new(time.Now()))
			keeper.RequestStreamAdvance = func(position walpos.LSN) { // An idle stream advances only on request.
				requestTime.Store(new(time.Now()))
				_, _ = f.primaryConn.Exec(t.Context(), "SELECT pg_replication_slot_advance($1, $2::text::pg_lsn)", streamName, position.String())
			}
			defer f.runInBackground(keeper)()
			require.Eventually(t, func() bool {
				canTakeOver, _ := spareslot.CanTakeOver(t.Context(), buildConfig(f.primary), buildConfig(f.standby))
				return canTakeOver
			}, waitTimeout, 50*time.Millisecond)
			require.Eventually(t, func() bool { return time.Since(*requestTime.Load()) > time.Second },
				waitTimeout, 50*time.Millisecond, "the requests continue although the slot is consistent")
		})
	}
}

func TestRestore_YieldsEveryUnconfirmedTransaction(t *testing.T) {
	t.Parallel()
	for name, isOldestVersion := range map[string]bool{"default version": false, "version 15": true} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, isOldestVersion)
			f.executeSQL(f.primaryConn, "SELECT pg_create_logical_replication_slot('"+streamName+"', 'pgoutput')")
			f.installFile()
			stopKeeper := f.startKeeper()
			require.Eventually(t, func() bool {
				f.executeSQL(f.primaryConn, "SELECT pg_logical_emit_message(true, 'test', '')")
				f.confirmStream()
				canTakeOver, _ := spareslot.CanTakeOver(t.Context(), buildConfig(f.primary), buildConfig(f.standby))
				return canTakeOver
			}, waitTimeout, 50*time.Millisecond)

			// An open and a prepared transaction span the confirmed position and two possible restart points.
			openWriter := f.primary.Connect(t)
			f.executeSQL(openWriter, "BEGIN", "INSERT INTO public.items VALUES (1)")
			f.executeSQL(f.primaryConn, "BEGIN", "INSERT INTO public.items VALUES (2)", "PREPARE TRANSACTION 'second'",
				"CHECKPOINT", "INSERT INTO public.items VALUES (9)", "CHECKPOINT")
			confirmedLSN := f.confirmStream()
			f.executeSQL(openWriter, "COMMIT")
			f.executeSQL(f.primaryConn, "INSERT INTO public.items VALUES (3)", "GRANT SELECT ON public.items TO PUBLIC", "VACUUM")
			f.waitForStandby("SELECT confirmed_flush_lsn = '" + confirmedLSN + "' FROM pg_replication_slots")
			stopKeeper()

			f.promoteAndRestore()
			f.executeSQL(f.standbyConn, "COMMIT PREPARED 'second'", "INSERT INTO public.items VALUES (4)")
			require.Equal(t, "1324", f.queryText(f.standbyConn, `SELECT string_agg(chr(get_byte(data, length(data) - 1)), '')
				FROM pg_logical_slot_peek_binary_changes('`+streamName+`', NULL, NULL, 'proto_version', '1', 'publication_names', 'items')
				WHERE get_byte(data, 0) = ascii('I')`))

			require.NoError(t, (&spareslot.Keeper{Primary: buildConfig(f.standby), Server: buildConfig(f.standby)}).Run(t.Context()))
			require.Equal(t, streamName, f.queryText(f.standbyConn, "SELECT slot_name FROM pg_replication_slots"))
		})
	}
}

func TestRestore_RefusesASlotThatWouldSkipATransaction(t *testing.T) {
	f := createFixture(t, true)
	openWriter := f.primary.Connect(t)
	f.executeSQL(openWriter, "BEGIN", "INSERT INTO public.items VALUES (1)")
	f.installFile()
	f.executeSQL(f.primaryConn, "CHECKPOINT", "INSERT INTO public.items VALUES (2)", "CHECKPOINT")
	position := f.queryText(f.primaryConn, "SELECT pg_current_wal_flush_lsn()")
	f.executeSQL(openWriter, "COMMIT")
	f.waitForReplay()
	f.executeSQL(f.standbyConn, "SELECT pg_replication_slot_advance('"+spareslot.Name+"', '"+position+"')")
	f.promoteAndRestore()
	require.Equal(t, spareslot.Name, f.queryText(f.standbyConn, "SELECT slot_name FROM pg_replication_slots"))
}
