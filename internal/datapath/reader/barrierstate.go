package reader

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

var errBarrierNotReached = errors.New("the stream has not reached the barrier")

// barrierWait is a running call of waitForCondition.
type barrierWait struct {
	lsn walpos.LSN
	// queues has the destinations that the caller waits for. The commits of the others would compete with theirs.
	queues []*queue
}

func (w *barrierWait) isBetween(start, end change.Position) bool {
	return start.LSN < w.lsn && w.lsn <= end.LSN
}

// addBarrier ends the delays of the stages that barrier has reached. The others see it when they pass it.
func (b *buffer) addBarrier(barrier *barrierWait) {
	b.barriers = append(b.barriers, barrier)
	if barrier.lsn <= b.released.LSN {
		wakeSenders(barrier.queues, true)
	} else if barrier.lsn <= b.decoded.LSN {
		b.flushSignal.notify()
		b.releaseSignal.notify()
	}
}

func (b *buffer) removeBarrier(barrier *barrierWait) {
	index := slices.Index(b.barriers, barrier)
	b.barriers = slices.Delete(b.barriers, index, index+1)
}

// checkBarrierApplied returns why the barrier has not passed, or nil.
func (b *buffer) checkBarrierApplied(queues []*queue, barrier walpos.LSN, ranges []int, isPollDue bool) error {
	if b.decoded.LSN < barrier {
		return fmt.Errorf("its log is decoded up to %d bytes before the barrier", barrier-b.decoded.LSN)
	}
	if b.released.LSN < barrier {
		return errors.New("its standbys have not confirmed the barrier")
	}
	var cause error
	loadingCount := 0
	for _, q := range queues {
		destination := q.stream.GetDestination()
		parkedIndex := slices.IndexFunc(q.state.GetParkedRanges(), func(parked int32) bool { return slices.Contains(ranges, int(parked)) })
		switch {
		case q.state == nil:
			cause = fmt.Errorf("shard %s has not answered its reader", destination)
			continue
		case q.needsSpool():
			cause = fmt.Errorf("shard %s has not applied %d bytes of its spooled changes", destination, q.spooled.byteCount)
			continue
		case !q.isStreaming():
			cause = fmt.Errorf("shard %s is still loading its rows", destination)
			if loadingCount++; loadingCount > followUpPollCount { // When these have finished, pollEarlierStages finds the others.
				continue
			}
		case b.findDeliveredLSN(q) < barrier:
			cause = fmt.Errorf("shard %s has not applied %d of its changes", destination, len(q.entries))
			continue
		case parkedIndex >= 0:
			cause = fmt.Errorf("shard %s has rows of range %d that violate a unique index or fail with the error in its agent's log; "+
				"`pgrekey reshard conflicts list` shows them",
				destination, q.state.GetParkedRanges()[parkedIndex])
		default:
			continue
		}
		if isPollDue {
			q.requestPoll()
		}
	}
	return cause
}

// checkBarrierRecorded returns nil when the changes of every queue before barrier are under a durable watermark or in the spool.
func (b *buffer) checkBarrierRecorded(barrier walpos.LSN, isPollDue bool) (err error) {
	b.requiredStartLSN = max(b.requiredStartLSN, barrier)
	for _, q := range b.queues {
		if q.start.LSN >= barrier {
			continue
		}
		if isPollDue {
			q.requestPoll()
		}
		err = errBarrierNotReached
	}
	return err
}

// hasBarrierBetween reports whether advancing from start to end passes a barrier that a caller waits for.
func (b *buffer) hasBarrierBetween(start, end change.Position) bool {
	return slices.ContainsFunc(b.barriers, func(barrier *barrierWait) bool { return barrier.isBetween(start, end) })
}

// announceProgress wakes the calls of waitForCondition.
func (b *buffer) announceProgress() {
	if len(b.barriers) > 0 {
		close(b.progressed)
		b.progressed = make(chan struct{})
	}
}
