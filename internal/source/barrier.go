package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
)

// statePollInterval is how often a barrier asks a destination that is loading or has parked rows.
const statePollInterval = 20 * time.Millisecond

// WaitForBarrier returns when the followers of ranges have durably applied every
// change that committed before barrier, and have no parked row in those ranges unless ignoresParkedRows.
// A destination without such changes is not contacted. If ctx ends, the error says what is missing.
func (r *Reader) WaitForBarrier(ctx context.Context, barrier pglogrepl.LSN, ranges []int, ignoresParkedRows bool) error {
	t, err := r.getTail()
	if err != nil {
		return err
	}
	queues := t.queues
	if r.Schema.IsForward() {
		followers := r.Schema.RangeLayout.ListShards(ranges)
		queues = slices.DeleteFunc(slices.Clone(queues), func(q *queue) bool { return !slices.Contains(followers, q.stream.GetDestination()) })
	}
	if ignoresParkedRows {
		ranges = nil
	}
	defer t.schedulePinInterruption().Stop()
	return t.waitUntilApplied(ctx, queues, barrier, ranges)
}

func (t *tail) waitUntilApplied(ctx context.Context, queues []*queue, barrier pglogrepl.LSN, ranges []int) error {
	t.addBarrier(barrier)
	defer t.removeBarrier(barrier)
	pollTicker := time.NewTicker(statePollInterval)
	defer pollTicker.Stop()
	for isPollDue := true; ; {
		t.mutex.Lock()
		obstacle, progressed := t.findObstacle(queues, barrier, ranges, isPollDue), t.progressed
		t.mutex.Unlock()
		if obstacle == nil {
			return nil
		}
		isPollDue = false
		select {
		case <-progressed:
		case <-pollTicker.C:
			isPollDue = true
		case <-t.stopped:
			return errNotRunning
		case <-ctx.Done():
			return obstacle
		}
	}
}

// addBarrier ends the delays of the stages that barrier has reached. The others see it when they pass it.
func (t *tail) addBarrier(barrier pglogrepl.LSN) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.barriers = append(t.barriers, barrier)
	if barrier <= t.released.LSN {
		t.wakeSenders(true)
	} else if barrier <= t.decoded.LSN {
		t.flushSignal.notify()
		t.releaseSignal.notify()
	}
}

func (t *tail) removeBarrier(barrier pglogrepl.LSN) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.barriers, barrier)
	t.barriers = slices.Delete(t.barriers, index, index+1)
}

// findObstacle returns why the barrier has not passed, or nil. The caller holds t.mutex.
func (t *tail) findObstacle(queues []*queue, barrier pglogrepl.LSN, ranges []int, isPollDue bool) error {
	if t.decoded.LSN < barrier {
		return fmt.Errorf("its log is decoded up to %d bytes before the barrier", barrier-t.decoded.LSN)
	}
	if t.released.LSN < barrier {
		return errors.New("its standbys have not confirmed the barrier")
	}
	var obstacle error
	for _, q := range queues {
		destination := q.stream.GetDestination()
		parkedIndex := slices.IndexFunc(q.state.GetParkedRanges(), func(parked int32) bool { return slices.Contains(ranges, int(parked)) })
		switch {
		case !q.isStreaming():
			obstacle = fmt.Errorf("shard %s is still loading its rows", destination)
		case t.findDeliveredLSN(q) < barrier:
			obstacle = fmt.Errorf("shard %s has not applied %d of its changes", destination, len(q.entries))
			continue
		case parkedIndex >= 0:
			obstacle = fmt.Errorf("shard %s has rows of range %d that violate a unique index; `pgrekey reshard conflicts list` shows them",
				destination, q.state.GetParkedRanges()[parkedIndex])
		default:
			continue
		}
		if isPollDue {
			q.requestPoll()
		}
	}
	return obstacle
}
