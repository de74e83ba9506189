package workflow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// blockCommits makes shard wait for a standby that does not exist, until the returned function is called. It still answers reads.
func (f *fixture) blockCommits(shard string) (unblock func()) {
	setStandbys := func(names string) {
		f.executeSQL(f.conns[shard], fmt.Sprintf("ALTER SYSTEM SET synchronous_standby_names = '%s'", names))
		f.executeSQL(f.conns[shard], "SELECT pg_reload_conf()")
	}
	setStandbys("absent")
	return func() { setStandbys("") }
}

func (f *fixture) cutOverSpan(span shardmap.RangeSpan) {
	_, err := f.workflow.SubmitRequest(f.t.Context(), f.getMap().Epoch, shardmap.Request{Command: shardmap.CommandCutover, Span: span})
	require.NoError(f.t, err)
	require.Empty(f.t, f.waitForRequest())
}

func TestLookup_RefusesARouterThatMissedTheOutageOfAnIndexShard(t *testing.T) {
	t.Parallel()
	f := newLookupFixture(t)
	target := f.getMap().Move.Target
	movedRange := target.FindRange(computeID(1).First)
	f.cutOverSpan(shardmap.RangeSpan{First: movedRange, Count: 1})
	absentShard, customerID := target.Shards[(target.RangeShards[movedRange]+1)%newShardCount], int64(1000)
	for lookupindex.FindIndexShard(target, lookupindex.ComputeHash(0, computeID(customerID).First)) != absentShard {
		customerID++
	}
	query := fmt.Sprint("SELECT tenant_id::text FROM orders WHERE customer_id = ", customerID)
	staleView := shardmap.NewView(f.store.view.GetState())
	staleClient := f.connectRouter(f.startRouter(staleView))
	require.Empty(t, f.queryTexts(staleClient, query))

	unblock := f.blockCommits(absentShard)
	f.waitUntil("routers queue the entries", func(*workflow.Status) bool {
		shardMap, err := f.store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
			if shardMap.Move.GetOutageStage(absentShard) == "" { // The shard has committed once more before the reload.
				shardMap.SetOutageStage(absentShard, shardmap.OutageSkipped)
			}
			return nil
		})
		require.NoError(t, err)
		return shardMap.Move.GetOutageStage(absentShard) == shardmap.OutageQueued
	})
	f.executeSQL(f.client, fmt.Sprintf("INSERT INTO orders (customer_id, tenant_id) VALUES (%d, 1)", customerID))
	f.requireSuperset()
	defer time.AfterFunc(200*time.Millisecond, func() { staleView.SetState(f.store.view.GetState()) }).Stop()
	require.Equal(t, []string{"1"}, f.queryTexts(staleClient, query), "the index shard answers, and lacks the entry")

	unblock()
	f.waitUntil("the outage has ended", func(*workflow.Status) bool { return len(f.getMap().Move.IndexOutages) == 0 })
	f.requireSuperset()

	// The stale router's map now lets it queue an entry, which no flush would follow.
	for customerID++; lookupindex.FindIndexShard(target, lookupindex.ComputeHash(0, computeID(customerID).First)) != absentShard; {
		customerID++
	}
	f.stopAgent[target.Shards[target.RangeShards[movedRange]]]() // It would forward the queue.
	defer time.AfterFunc(200*time.Millisecond, func() { staleView.SetState(f.store.view.GetState()) }).Stop()
	f.executeSQL(staleClient, fmt.Sprintf("INSERT INTO orders (customer_id, tenant_id) VALUES (%d, 1)", customerID))
	f.requireSuperset()
}
