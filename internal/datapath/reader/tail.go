package reader

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// tail runs the I/O that carries decoded changes to the destinations. decodeLog appends them to one queue per destination,
// releaseChanges advances the position up to which they may leave the source, sendChanges delivers each queue, and
// maintainSpool stores what a destination does not accept in time. The decisions are those of buffer.
type tail struct {
	reader  *Reader
	stopped <-chan struct{}
	spool   *spool
	// spoolSignal wakes maintainSpool.
	spoolSignal signal
	// isBusy is the last result of meter.isBusy.
	isBusy atomic.Bool
	// holdLock is held by the call of HoldAtSnapshot that may set buffer.hold.
	holdLock *semaphore.Weighted

	// mutex guards buffer, its queues and meter, except for their signals and constant fields.
	mutex  sync.Mutex
	buffer *buffer
	meter  *meter
}

func newTail(ctx context.Context, reader *Reader, slotLSN walpos.LSN) *tail {
	streams := make([]*shufflepb.Stream, len(reader.sender.Destinations))
	for peerIndex := range streams {
		streams[peerIndex] = reader.sender.CreateStream(peerIndex)
	}
	b := newBuffer(time.Now(), streams, slotLSN, reader.TailBudgetBytes)
	t := &tail{
		reader: reader, stopped: ctx.Done(), spoolSignal: newSignal(), holdLock: semaphore.NewWeighted(1),
		spool: &spool{slotName: reader.getSlotName(), schema: reader.Schema}, buffer: b, meter: &meter{buffer: b, releaseTime: time.Now()},
	}
	t.spool.readSession.Config = reader.Config
	return t
}

func (t *tail) runLocked(update func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update()
}

func (t *tail) hasStopped() bool {
	select {
	case <-t.stopped:
		return true
	default:
		return false
	}
}

func (t *tail) findConfirmedLSN() walpos.LSN {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.buffer.findConfirmedLSN()
}

// enqueueChange appends a change to the queue at peerIndex. It blocks while the budget is exhausted.
func (t *tail) enqueueChange(ctx context.Context, peerIndex int, transactionID uint32, next *change.Change) error {
	if t.reader.keyless.containsChange(t.reader.Schema.Tables[next.TableIndex], transactionID, next) {
		return nil
	}
	entry := queueEntry{position: next.Position, transactionID: transactionID, encoded: next.Encode()}
	entry.weight = t.reader.Schema.Weigh(entry.encoded)
	for {
		t.mutex.Lock()
		isAdded := t.buffer.addEntry(t.buffer.queues[peerIndex], entry)
		t.mutex.Unlock()
		if isAdded {
			return nil
		}
		select {
		case <-t.buffer.spaceSignal:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (t *tail) advanceDecoded(position change.Position) {
	t.runLocked(func() { t.buffer.advanceDecoded(position) })
}

// waitForCondition sends the changes before barrier without delay, and returns when check
// returns nil. check runs under t.mutex. If ctx ends, the result is the last error of check.
func (t *tail) waitForCondition(ctx context.Context, barrier *barrierWait, check func(isPollDue bool) error) error {
	t.runLocked(func() { t.buffer.addBarrier(barrier) })
	defer t.runLocked(func() { t.buffer.removeBarrier(barrier) })
	pollTicker := time.NewTicker(statePollInterval)
	defer pollTicker.Stop()
	for isPollDue := true; ; {
		t.mutex.Lock()
		cause, progressed := check(isPollDue), t.buffer.progressed
		t.mutex.Unlock()
		if cause == nil {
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
			return cause
		}
	}
}
