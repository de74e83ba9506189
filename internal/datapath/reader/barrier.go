package reader

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

// statePollInterval is how often a barrier asks a destination that is loading or has parked rows.
const statePollInterval = 20 * time.Millisecond

// WaitForBarrier returns when the followers of ranges have durably applied every
// change that committed before barrier, and have no parked row in those ranges unless ignoresParkedRows.
// A destination without such changes is not contacted. If ctx ends, the error says what is missing.
func (r *Reader) WaitForBarrier(ctx context.Context, barrier walpos.LSN, ranges []int, ignoresParkedRows bool) error {
	t, err := r.getTail()
	if err != nil {
		return err
	}
	queues := t.buffer.queues
	if r.Schema.IsForward() {
		queues = t.buffer.listQueues(r.Schema.RangeLayout.ListShards(ranges))
	}
	if ignoresParkedRows {
		ranges = nil
	}
	return t.waitUntilApplied(ctx, queues, barrier, ranges)
}

func (t *tail) waitUntilApplied(ctx context.Context, queues []*queue, barrier walpos.LSN, ranges []int) error {
	return t.waitForCondition(ctx, &barrierWait{lsn: barrier, queues: queues}, func(isPollDue bool) error {
		return t.buffer.checkBarrierApplied(queues, barrier, ranges, isPollDue)
	})
}

// waitUntilDelivered returns when every change of q before barrier is applied or in the inbox.
func (t *tail) waitUntilDelivered(ctx context.Context, q *queue, barrier walpos.LSN) error {
	return t.waitForCondition(ctx, &barrierWait{lsn: barrier, queues: []*queue{q}}, func(bool) error {
		if t.buffer.findDeliveredLSN(q) < barrier {
			return errBarrierNotReached
		}
		return nil
	})
}

// waitUntilRecorded returns when no later Reader will queue a change before barrier.
func (t *tail) waitUntilRecorded(ctx context.Context, barrier walpos.LSN) error {
	return t.waitForCondition(ctx, &barrierWait{lsn: barrier, queues: t.buffer.queues}, func(isPollDue bool) error {
		return t.buffer.checkBarrierRecorded(barrier, isPollDue)
	})
}

// RequestSlotAdvance makes the slot advance to position soon, even if the stream has no changes.
func (r *Reader) RequestSlotAdvance(position walpos.LSN) {
	if t, err := r.getTail(); err == nil {
		t.runLocked(func() { t.buffer.requiredStartLSN = max(t.buffer.requiredStartLSN, position) })
	}
}
