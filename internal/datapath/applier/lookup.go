package applier

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

const (
	// The queue is forwarded at an interval that bounds the commits of an index shard, whatever the shard count.
	forwardInterval, forwardIntervalPerShard = time.Second, 20 * time.Millisecond
	// maxStoredEntryCount is the number of entries from which a transaction takes no further request.
	maxStoredEntryCount = 1 << 15
)

// AddLookupEntries implements shufflepb.ShuffleServer.
func (a *Applier) AddLookupEntries(ctx context.Context, request *shufflepb.LookupEntries) (*shufflepb.AddLookupEntriesResponse, error) {
	if hashCount, rangeCount := len(request.GetHashes()), len(request.GetRanges()); hashCount != rangeCount {
		return nil, fmt.Errorf("%w: %d hashes have %d ranges", shuffle.ErrStreamMismatch, hashCount, rangeCount)
	}
	if err := a.checkRunning(); err != nil {
		return nil, err
	}
	return &shufflepb.AddLookupEntriesResponse{}, a.lookups.calls.submitRequest(ctx, a.environment, request)
}

// lookupExchange sends the lookup entries of the shard's follower rows to their index shards, and stores those that it receives.
type lookupExchange struct {
	*environment
	// conn is the administrator's, and uses no table of the application.
	conn  postgres.LazyConn
	calls callQueue[*shufflepb.LookupEntries]
}

func newLookupExchange(e *environment) *lookupExchange {
	return &lookupExchange{environment: e, conn: postgres.LazyConn{Config: e.Config}, calls: make(callQueue[*shufflepb.LookupEntries])}
}

func (x *lookupExchange) serveCalls(ctx context.Context) error {
	for {
		select {
		case first := <-x.calls:
			calls, entries := x.collectEntries(first)
			refuseCalls(calls, x.conn.Run(ctx, func(conn *pgx.Conn) error { return lookup.AddEntries(ctx, conn, entries) }))
			completeCalls(calls)
		case <-ctx.Done():
			return nil
		}
	}
}

// collectEntries returns next and waiting calls, and their entries.
func (x *lookupExchange) collectEntries(next *call[*shufflepb.LookupEntries]) ([]*call[*shufflepb.LookupEntries], *lookupindex.Batch) {
	var calls []*call[*shufflepb.LookupEntries]
	for entries := (&lookupindex.Batch{}); ; {
		calls = append(calls, next)
		entries.Hashes = append(entries.Hashes, next.request.GetHashes()...)
		entries.RangeIndexes = append(entries.RangeIndexes, next.request.GetRanges()...)
		if len(entries.Hashes) >= maxStoredEntryCount {
			return calls, entries
		}
		select {
		case next = <-x.calls:
		default:
			return calls, entries
		}
	}
}

// sendEntries returns when entries are durable on their index shards.
func (x *lookupExchange) sendEntries(ctx context.Context, entries *lookupindex.Batch) error {
	if x.Schema.RangeLayout.IsPartial() { // The owner of a row has stored its entry in the same index.
		return nil
	}
	batches := lookupindex.Batches{}
	for index, hash := range entries.Hashes {
		batches.Add(x.Schema.OwnLayout, lookupindex.Entry{Hash: hash, RangeIndex: entries.RangeIndexes[index]})
	}
	return fanout.RunOnShards(ctx, slices.Collect(maps.Keys(batches)), func(ctx context.Context, shard string) error {
		request := &shufflepb.LookupEntries{Shard: shard, Hashes: batches[shard].Hashes, Ranges: batches[shard].RangeIndexes}
		_, err := shuffle.CallAgent(ctx, x.Shuffle, shard, shufflepb.ShuffleClient.AddLookupEntries, request)
		return err
	})
}

// forwardQueue leaves only the newest entries of the queue to a cut, which does not depend on it.
func (x *lookupExchange) forwardQueue(ctx context.Context) error {
	layout := x.Schema.OwnLayout
	interval := forwardInterval + forwardIntervalPerShard*time.Duration(len(layout.Shards))
	for len(layout.Lookups) > 0 && timeutil.Sleep(ctx, interval) == nil {
		if err := lookup.ForwardQueue(ctx, &x.conn, x.sendEntries); err != nil && ctx.Err() == nil {
			x.Logger.Warn("cannot forward the queued lookup entries", "error", err)
		}
	}
	return nil
}
