package reader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// passDelay spaces the passes of the backfill for a destination that answers but loads nothing.
	passDelay = 100 * time.Millisecond
	// The barriers that end the copies are spaced like the replies that lead to them.
	barrierIntervalPerDestination, maxBarrierInterval = time.Millisecond, 250 * time.Millisecond
)

// Backfill reads the shard once, and sends the rows that the destinations of a generation lack.
// A destination that is absent or slow meanwhile still lacks some afterwards.
type Backfill interface {
	// CopyKeylessTables reads the snapshot of session.
	CopyKeylessTables(ctx context.Context, generation int64, session *bulkread.Session) error
	CopyKeyedTables(ctx context.Context, generation int64) error
}

// keylessSnapshot is the one snapshot from which the tables without a primary key are copied. The stream cannot
// repair their copy, because it cannot tell identical rows apart. So it omits exactly the changes that the snapshot has.
type keylessSnapshot struct {
	session    *bulkread.Session
	visibility *bulkread.Visibility
	// ranges has the copied ranges. A cut can give the shard others before the snapshot is taken.
	ranges shardmap.RangeSet
}

// openKeylessSnapshot returns nil if every table has a key.
func (r *Reader) openKeylessSnapshot(ctx context.Context, ranges shardmap.RangeSet) (*keylessSnapshot, error) {
	if !slices.ContainsFunc(r.Schema.Tables, (*change.Table).IsKeyless) {
		return nil, nil
	}
	session, err := r.Servers.OpenSnapshotSession(ctx)
	if err != nil {
		return nil, err
	}
	visibility, err := session.BeginExactSnapshot(ctx)
	if err != nil {
		bulkread.CloseSessions(ctx, session)
		return nil, err
	}
	return &keylessSnapshot{session: session, visibility: visibility, ranges: ranges}, nil
}

// containsChange reports whether the copy has the effect of next. s may be nil.
func (s *keylessSnapshot) containsChange(table *change.Table, transactionID uint32, next *change.Change) bool {
	return s != nil && table.IsKeyless() && s.ranges.Contains(next.Range) && s.visibility.Contains(transactionID, next.Position.LSN)
}

// checkKeylessCopy returns an error that wraps errGap if an earlier Reader left the copy of a keyless table incomplete.
func (r *Reader) checkKeylessCopy(state *shufflepb.StreamState) error {
	for _, table := range r.Schema.Tables {
		if r.keyless == nil && table.IsKeyless() && !hasTable(state, table) {
			return fmt.Errorf("%w: table %s has no primary key, and its copy was interrupted", errGap, table.QuotedName)
		}
	}
	return nil
}

func hasTable(state *shufflepb.StreamState, table *change.Table) bool {
	return state.HasLoadedTable(table.Index) || shardmap.RangeSet(state.GetCopiedRanges()).CountRanges() == 0
}

// copyCoordinator repeats the backfill until every destination has its rows. Each destination finishes on its own.
type copyCoordinator struct {
	*tail
	// passes lets the destinations that lack rows share one pass over the shard.
	passes singleflight.Group
	// keylessCompleteCount is the number of destinations that have the keyless tables.
	keylessCompleteCount atomic.Int64
}

func (t *tail) completeCopies(ctx context.Context) error {
	c := &copyCoordinator{tail: t}
	group, ctx := errgroup.WithContext(ctx)
	for _, q := range t.buffer.queues {
		group.Go(func() error { return c.completeCopy(ctx, q) })
	}
	err := group.Wait()
	if errors.Is(err, bulkread.ErrRewritten) {
		return fmt.Errorf("%w: %w", errGap, err)
	} else if err != nil {
		return fmt.Errorf("backfill: %w", err)
	}
	return nil
}

// completeCopy returns when the destination of q has every row, and may drain its inbox.
func (c *copyCoordinator) completeCopy(ctx context.Context, q *queue) error {
	select {
	case <-q.opened:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if c.getState(q).GetStage() != shufflepb.StreamState_STAGE_COPYING {
		return nil
	}
	if c.reader.keyless != nil {
		if err := c.loadTables(ctx, q, true, c.copyKeylessTables); err != nil {
			return err
		}
		c.releaseKeylessSnapshot(ctx)
	}
	copyKeyedTables := func(ctx context.Context) error {
		return c.reader.Backfill.CopyKeyedTables(ctx, q.stream.GetGeneration())
	}
	if err := c.loadTables(ctx, q, false, copyKeyedTables); err != nil {
		return err
	}
	// The rows satisfy their foreign keys once the stream has passed the last snapshot.
	barrier, err := c.emitSharedBarrier(ctx)
	if err == nil {
		err = c.waitUntilDelivered(ctx, q, barrier)
	}
	if err == nil {
		_, err = shuffle.CallAgent(ctx, c.reader.Shuffle, q.stream.GetDestination(), shufflepb.ShuffleClient.FinishCopy, q.stream)
	}
	return err
}

func (c *copyCoordinator) getState(q *queue) (state *shufflepb.StreamState) {
	c.runLocked(func() { state = q.state })
	return state
}

// emitSharedBarrier waits for the next multiple of an interval, so that the destinations of a pass share a few commits.
func (c *copyCoordinator) emitSharedBarrier(ctx context.Context) (walpos.LSN, error) {
	interval := min(barrierIntervalPerDestination*time.Duration(len(c.buffer.queues)), maxBarrierInterval)
	if err := timeutil.Sleep(ctx, time.Until(time.Now().Truncate(interval).Add(interval))); err != nil {
		return 0, err
	}
	return c.reader.Servers.EmitBarrier(ctx)
}

// loadTables calls runPass until the destination of q has the keyless or the keyed tables. It starts no pass while that is absent.
func (c *copyCoordinator) loadTables(ctx context.Context, q *queue, isKeyless bool, runPass func(context.Context) error) error {
	for delay := time.Duration(0); ; delay = passDelay {
		var err error
		state := c.getState(q)
		if delay > 0 || !c.reader.hasBegunGeneration { // Otherwise only a pass that is still running can have loaded rows.
			state, err = shuffle.CallAgent(ctx, c.reader.Shuffle, q.stream.GetDestination(), shufflepb.ShuffleClient.OpenStream, q.stream)
		}
		isMissing := func(table *change.Table) bool { return table.IsKeyless() == isKeyless && !hasTable(state, table) }
		if err != nil || !slices.ContainsFunc(c.reader.Schema.Tables, isMissing) {
			return err
		}
		if err := timeutil.Sleep(ctx, delay); err != nil {
			return err
		}
		if _, err, _ := c.passes.Do(strconv.FormatBool(isKeyless), func() (any, error) { return nil, runPass(ctx) }); err != nil {
			return err
		}
	}
}

func (c *copyCoordinator) copyKeylessTables(ctx context.Context) error {
	r := c.reader
	// A later Reader does not know the snapshot, so it must not find a complete copy and queue a change before the barrier.
	if err := c.waitUntilRecorded(ctx, r.keyless.visibility.Barrier); err != nil {
		return err
	}
	return r.Backfill.CopyKeylessTables(ctx, r.sender.Generation, r.keyless.session)
}

// releaseKeylessSnapshot closes the snapshot when the last destination has called it.
func (c *copyCoordinator) releaseKeylessSnapshot(ctx context.Context) {
	if int(c.keylessCompleteCount.Add(1)) == len(c.buffer.queues) {
		bulkread.CloseSessions(ctx, c.reader.keyless.session)
	}
}
