package faults_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/test/faults"
)

// migrationOutcome is what a crash must leave of a migration.
type migrationOutcome int

const (
	outcomeNone migrationOutcome = iota
	outcomeAll
	outcomeEither
)

// crashMigration sends sql, which creates the relation called name and may do more, while inject injects a fault.
// It requires that afterwards every shard of both layouts has the relation or none has, and reports which.
func (f *fixture) crashMigration(name, sql string, expected migrationOutcome, inject func()) bool {
	f.t.Helper()
	status, err := f.GetClusterStatus(f.ctx)
	require.NoError(f.t, err)
	conn, result := f.openConnection(status.Routers[0].DSN), make(chan error, 1)
	defer conn.Close(context.Background())
	go func() {
		_, err := conn.Exec(f.ctx, sql)
		result <- err
	}()
	inject()
	clientErr := <-result
	f.waitUntil("the migration is resolved", func() bool { return f.View.GetState().Map.Migration == nil })
	f.waitUntilHealthy()

	var counts []int64
	for _, shard := range slices.Concat(f.View.GetState().Map.Current.Shards, f.listNewShards()) {
		primary := f.connectPrimary(shard)
		counts = append(counts, f.queryInteger(primary, "SELECT count(*) FROM pg_class WHERE relname = $1", name))
		require.Zero(f.t, f.queryInteger(primary, "SELECT count(*) FROM pg_prepared_xacts WHERE prepared < now() - interval '5 s'"))
		require.NoError(f.t, primary.Close(f.ctx))
	}
	f.t.Logf("%s: on shards %v; the client got %v", name, counts, clientErr)
	require.Len(f.t, slices.Compact(counts), 1, name)
	isCommitted := counts[0] == 1
	require.True(f.t, isCommitted || clientErr != nil, "%s was acknowledged and is lost", name)
	require.True(f.t, expected == outcomeEither || isCommitted == (expected == outcomeAll), name)
	return isCommitted
}

func TestMigration_IsAtomicUnderCrashes(t *testing.T) {
	runScenario(t, faults.ClusterOptions{DatasetBytes: 4e6}, func(f *fixture) {
		f.runScript("start --wait; cutover --percent 50")
		f.startLoad()
		killAt := func(failpoint string) func() {
			waitUntilReached := f.armFailpoint(failpoint, faults.ActionKill)
			return func() { waitUntilReached() }
		}
		crashShardAt := func(failpoint, shard string) func() {
			waitUntilReached := f.armFailpoint(failpoint, faults.ActionStop)
			return func() {
				defer waitUntilReached()()
				f.requireFault(faults.Kill(f.SelectInstance(f.getPrimary(shard))))
			}
		}
		// The router stays paused until the migration has released its locks and left the map.
		pauseAt := func(failpoint string) func() {
			waitUntilReached := f.armFailpoint(failpoint, faults.ActionStop)
			return func() {
				defer waitUntilReached()()
				f.waitUntil("the migration is aborted", func() bool { return f.View.GetState().Map.Migration == nil })
				f.queryInteger(f.connectPrimary(f.shardA), "SELECT count(*) FROM public.invoices")
			}
		}
		newShards := f.listNewShards()
		crashes := []struct {
			arm      func() func()
			expected migrationOutcome
		}{
			{func() func() { return killAt("migration-proposed") }, outcomeNone},
			// The router dies when some shards have committed and the others have not.
			{func() func() { return killAt("twophase-partly-finished") }, outcomeAll},
			{func() func() { return killAt("migration-outcome-read") }, outcomeAll},
			{func() func() { return crashShardAt("twophase-decided", newShards[1]) }, outcomeAll},
			{func() func() { return pauseAt("migration-synchronized") }, outcomeNone},
			{func() func() { return pauseAt("migration-proposed") }, outcomeNone},
			{func() func() { return pauseAt("twophase-prepared") }, outcomeNone},
			{func() func() { return killAt("migration-recorded") }, outcomeNone},
			{func() func() { return killAt("migration-synchronized") }, outcomeNone},
			{func() func() { return killAt("twophase-prepared") }, outcomeNone},
			{func() func() { return crashShardAt("migration-proposed", newShards[0]) }, outcomeNone},
			{func() func() { return crashShardAt("twophase-prepared", f.shardA) }, outcomeEither},
		}
		if !isFullSize {
			crashes = crashes[:4]
		}
		f.crashMigration("records_total", "CREATE INDEX CONCURRENTLY records_total ON records (total)",
			outcomeNone, killAt("migration-index-built"))
		for index, crash := range crashes {
			name, id := fmt.Sprint("added_", index), int64(index)
			script := fmt.Sprintf("BEGIN; ALTER TABLE invoices ADD %s integer DEFAULT 7; CREATE TABLE %[1]s (name text); %s; COMMIT",
				name, f.formatInsert(id))
			if !f.crashMigration(name, script, crash.expected, crash.arm()) {
				continue
			}
			f.totals[id] = 0
			status, err := f.GetClusterStatus(f.ctx)
			require.NoError(t, err)
			f.executeSQL(f.openConnection(status.Routers[1].DSN), "INSERT INTO "+name+" VALUES ('routable')")
		}
		f.requireMatchAfterCutoverAndAbort()
	})
}

func TestMigration_OverlapsCutsUnderLoad(t *testing.T) {
	if !isFullSize {
		t.Skip("PGREKEY_TEST_FULL_SIZE is not set; `make faults` runs this test")
	}
	runLoadedScenario(t, func(f *fixture) {
		f.runScript("start --wait")
		status, err := f.GetClusterStatus(f.ctx)
		require.NoError(t, err)
		waitForScript := f.startScript("cutover --percent 50; rollback; cutover; verify")
		var waits []func()
		for routerIndex, router := range status.Routers {
			conn := f.openConnection(router.DSN)
			waits = append(waits, f.runInBackground(func() error {
				for round := range 8 {
					_, err := conn.Exec(f.ctx, fmt.Sprintf(`ALTER TABLE invoice_lines ADD rank_%d_%d integer DEFAULT 7;
						ALTER TABLE invoices ADD rank_%[1]d_%[2]d integer DEFAULT 7; ALTER TABLE invoices ALTER rank_%[1]d_%[2]d DROP DEFAULT`,
						routerIndex, round))
					if err = cmp.Or(err, timeutil.Sleep(f.ctx, time.Duration(2+round)*time.Second)); err != nil {
						return err
					}
				}
				return nil
			}))
		}
		for _, wait := range append(waits, waitForScript) {
			wait()
		}
		f.requireMatchAfterCutoverAndAbort()
	})
}

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/faults"
)

// The router is paused after it has recorded the migration, and loses that record. The move then ends, and drops its tables.
func TestMigration_BeginsAgainAfterTheEndOfAMove(t *testing.T) {
	runScenario(t, faults.ClusterOptions{DatasetBytes: 4e5}, func(f *fixture) {
		f.runScript("start --wait")
		status, err := f.GetClusterStatus(f.ctx)
		require.NoError(t, err)
		conn, waitUntilReached := f.openConnection(status.Routers[0].DSN), f.armFailpoint("migration-recorded", faults.ActionStop)
		waitForMigration := f.runInBackground(func() error {
			_, err := conn.Exec(f.ctx, "ALTER TABLE invoices ADD note text")
			return err
		})
		resumeRouter := waitUntilReached()
		f.waitUntil("the migration is aborted", func() bool { return f.View.GetState().Map.Migration == nil })
		f.runScript("abort")
		resumeRouter()
		waitForMigration()
		require.Zero(t, f.queryInteger(conn, "SELECT count(note) FROM invoices"))
	})
}
