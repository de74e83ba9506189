package reader

import (
	"context"
	"errors"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// maxHoldDuration ends a hold whose caller has stopped.
const maxHoldDuration = 10 * time.Second

var errSnapshotNotDecoded = errors.New("the WAL is not decoded up to the snapshot")

// HoldAtSnapshot begins a snapshot in session, and calls whileHeld when each of destinations has applied
// exactly the changes that the snapshot has. It succeeds only if they get no other until whileHeld returns.
func (r *Reader) HoldAtSnapshot(ctx context.Context, session *bulkread.Session, destinations []string,
	whileHeld func(context.Context) error,
) error {
	t, err := r.getTail()
	if err != nil {
		return err
	}
	if err := t.holdLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.holdLock.Release(1)
	ctx, cancel := context.WithTimeout(ctx, maxHoldDuration)
	defer cancel()
	defer t.setHold(nil)
	queues := t.buffer.listQueues(destinations)
	position, err := t.beginSnapshotAtPosition(ctx, session.BeginExactSnapshot, queues)
	if err != nil {
		return err
	}
	t.setHold(&change.Position{LSN: position})
	if err := fence.CheckSchemaVersion(ctx, session.Conn, r.Schema.Version); err != nil {
		return err
	}
	if err := t.waitUntilApplied(ctx, queues, position, nil); err != nil {
		return err
	}
	if err := whileHeld(ctx); err != nil || !t.hasStopped() {
		return err
	}
	return errNotRunning
}

func (t *tail) setHold(hold *change.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer.hold = hold
	t.buffer.releaseSignal.notify()
}

// beginSnapshotAtPosition takes snapshots until one corresponds to a position for the changes of queues.
// On a primary, concurrent commits can become visible in another order than that of the WAL.
func (t *tail) beginSnapshotAtPosition(ctx context.Context, beginSnapshot func(context.Context) (*bulkread.Visibility, error),
	queues []*queue,
) (walpos.LSN, error) {
	for {
		// Nothing may be released until the snapshot's position is known. What is released already is visible.
		t.setHold(&change.Position{})
		visibility, err := beginSnapshot(ctx)
		if err != nil {
			return 0, err
		}
		var position walpos.LSN
		var exists, isBlocked bool
		err = t.waitForCondition(ctx, &barrierWait{lsn: visibility.Barrier, queues: queues}, func(bool) error {
			switch {
			case t.buffer.decoded.LSN >= visibility.Barrier:
				position, exists = findSnapshotPosition(queues, visibility.Barrier, visibility.Contains)
			case t.buffer.isDecodingBlockedByRelease():
				isBlocked = true
			default:
				return errSnapshotNotDecoded
			}
			return nil
		})
		if isBlocked {
			err = t.releaseBacklog(ctx, visibility.Barrier)
		}
		if err != nil || exists {
			return position, err
		}
	}
}

// releaseBacklog ends the hold, and returns when the changes before barrier, which exceed the budget, are released.
func (t *tail) releaseBacklog(ctx context.Context, barrier walpos.LSN) error {
	t.setHold(nil)
	return t.waitForCondition(ctx, &barrierWait{lsn: barrier, queues: t.buffer.queues}, func(bool) error {
		if t.buffer.released.LSN < barrier {
			return errSnapshotNotDecoded
		}
		return nil
	})
}

// findSnapshotPosition returns the position up to barrier before which are exactly the entries that isVisible accepts, if one exists.
func findSnapshotPosition(queues []*queue, barrier walpos.LSN, isVisible func(uint32, walpos.LSN) bool) (walpos.LSN, bool) {
	firstInvisible, lastVisible := barrier, walpos.LSN(0)
	for _, q := range queues {
		for _, entry := range q.entries {
			if isVisible(entry.transactionID, entry.position.LSN) {
				lastVisible = max(lastVisible, entry.position.LSN)
			} else {
				firstInvisible = min(firstInvisible, entry.position.LSN)
			}
		}
	}
	return firstInvisible, lastVisible < firstInvisible
}
