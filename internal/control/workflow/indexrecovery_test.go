package workflow_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

// beginFailingRecovery returns a fully moved fixture in which the index shard of customer 3 has an outage.
// Each attempt to end it raises the epochs, advances the sequence pgrekey.flush_count of owner, and fails until repair is called.
func beginFailingRecovery(t *testing.T) (f *lookupFixture, owner *pgx.Conn, repair func()) {
	f = newLookupFixture(t)
	f.runRequest(shardmap.CommandCutover, 100)
	target := f.getMap().Move.Target
	ownerName := target.Shards[target.FindShardIndex(computeID(3).First)]
	f.stopAgent[ownerName]() // It would read the queue too.
	owner = f.conns[ownerName]
	f.executeSQL(owner, `ALTER TABLE pgrekey.lookup_queue RENAME TO hidden_queue; CREATE SEQUENCE pgrekey.flush_count;
		CREATE VIEW pgrekey.lookup_queue AS SELECT nextval('pgrekey.flush_count') AS value_hash, 0 AS range_index`)
	_, err := f.store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
		shardMap.SetOutageStage(lookupindex.FindIndexShard(target, lookupindex.ComputeHash(0, computeID(3).First)), shardmap.OutageQueued)
		return nil
	})
	require.NoError(t, err)
	return f, owner, func() {
		f.executeSQL(owner, "DROP VIEW pgrekey.lookup_queue; ALTER TABLE pgrekey.hidden_queue RENAME TO lookup_queue")
		f.waitUntil("the outage has ended", func(*workflow.Status) bool { return len(f.getMap().Move.IndexOutages) == 0 })
	}
}

func TestLookup_FailingRecoveryKeepsTheMapAndTheSnapshots(t *testing.T) {
	t.Parallel()
	f, owner, repair := beginFailingRecovery(t)
	waitForAttempts := func(attemptCount int) {
		f.waitUntil("the recovery has been repeated", func(*workflow.Status) bool {
			return len(f.queryTexts(owner, fmt.Sprint("SELECT '' FROM pgrekey.flush_count WHERE is_called AND last_value >= ", attemptCount))) > 0
		})
	}
	waitForAttempts(1)
	outages := f.getMap().Move.IndexOutages
	const versionQuery = "SELECT xmin::text FROM pgrekey.shard_state"
	fenceVersion := f.queryTexts(owner, versionQuery)
	waitForAttempts(5)
	require.Equal(t, outages, f.getMap().Move.IndexOutages)
	require.Equal(t, fenceVersion, f.queryTexts(owner, versionQuery), "a new version fails each REPEATABLE READ writer of the whole shard")
	repair()
	f.requireSuperset()
}

func TestLookup_StatementThatNeedsAnIncompleteIndexIsRetryable(t *testing.T) {
	t.Parallel()
	f, _, repair := beginFailingRecovery(t)
	statements := []string{
		"BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE orders SET total = 1 WHERE customer_id = 3",
		"EXPLAIN SELECT FROM orders WHERE customer_id = 3",
	}
	for _, sql := range statements {
		_, err := f.client.Exec(t.Context(), sql)
		require.Equal(t, "40001", postgres.GetSQLState(err), "%s: %v", sql, err)
		f.executeSQL(f.client, "ROLLBACK")
	}
	require.Equal(t, 1, f.countRows("orders WHERE customer_id = 3"))
	require.Equal(t, 1, f.countRows("(SELECT id FROM orders WHERE customer_id = 3 UNION SELECT id FROM orders WHERE customer_id = 3) AS merged"))
	repair()
	for _, sql := range statements {
		f.executeSQL(f.client, sql+"; ROLLBACK")
	}
}

// A call on a shard is repeated if its primary has changed, also after it has succeeded.
func TestLookup_FlushOmitsNoEntryIfACallIsRepeated(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	target := f.getMap().Move.Target
	shard := target.Shards[0]
	f.stopAgent[shard]() // It would forward the queue.
	f.executeSQL(f.conns[shard], "TRUNCATE pgrekey.lookup_queue; INSERT INTO pgrekey.lookup_queue VALUES (77, 0, false)")
	runTwice := func(ctx context.Context, shards []string, run func(context.Context, *pgx.Conn, string) error) error {
		for _, name := range slices.Repeat(shards, 2) {
			require.NoError(t, run(ctx, f.conns[name], name))
		}
		return nil
	}
	var storedHashes []int64
	require.NoError(t, lookup.FlushQueues(t.Context(), runTwice, target, []string{shard},
		func(_ context.Context, _ string, entries *lookupindex.Batch) (bool, error) {
			storedHashes = slices.Concat(storedHashes, entries.Hashes)
			return true, nil
		}))
	require.Equal(t, []int64{77}, storedHashes)
}
