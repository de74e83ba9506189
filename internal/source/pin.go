package source

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
)

// minPinInterruptionDelay is how long a barrier waits for a pin. It grows with each
// interruption, so that verification completes even where every pin is slow.
const minPinInterruptionDelay = 500 * time.Millisecond

var errPinInterrupted = errors.New("a writer waited for the streams while the snapshots were taken")

// Pin holds every destination at the position of a snapshot of the source.
type Pin struct {
	// Conn is in a transaction with that snapshot. The caller closes it.
	Conn *pgx.Conn
	tail *tail
	// hold is tail.hold until the pin is released or interrupted.
	hold *change.Position
}

// Pin takes a snapshot, and returns when every destination has applied exactly the changes that it contains.
func (r *Reader) Pin(ctx context.Context) (*Pin, error) {
	t, err := r.getTail()
	if err != nil {
		return nil, err
	}
	// Nothing may be released until the snapshot's position is known.
	t.mutex.Lock()
	pin, isPinned := &Pin{tail: t, hold: new(t.released)}, t.hold != nil
	if !isPinned {
		t.hold = pin.hold
	}
	t.mutex.Unlock()
	if isPinned {
		return nil, errors.New("another verification holds the stream")
	}
	pinned, err := openSnapshot(ctx, r.Config, "", 1)
	if err != nil {
		return nil, errors.Join(err, pin.Release())
	}
	if err = pin.replaceHold(&pinned.position); err == nil {
		err = fence.CheckSchemaVersion(ctx, pinned.conns[0], r.Schema.Version)
	}
	if err == nil {
		err = t.waitUntilApplied(ctx, t.queues, pinned.position.LSN, nil)
	}
	if err != nil {
		pinned.close(ctx)
		_ = pin.Release() // err is the cause.
		return nil, err
	}
	pin.Conn = pinned.conns[0]
	return pin, nil
}

// Release lets the stream continue. It returns an error if the stream was not held throughout.
func (p *Pin) Release() error {
	if err := p.replaceHold(nil); err != nil {
		return err
	}
	if p.tail.hasStopped() {
		return errNotRunning
	}
	return nil
}

func (p *Pin) replaceHold(hold *change.Position) error {
	t := p.tail
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hold != p.hold {
		return errPinInterrupted
	}
	if t.hold, p.hold = hold, hold; hold == nil && p.Conn != nil {
		t.interruptionCount = 0
	}
	t.releaseSignal.notify()
	return nil
}

// schedulePinInterruption ends a pin unless the returned timer is stopped first. The snapshots of a verification
// wait for every open writing transaction, and so for the writer on whose behalf a barrier may be waiting.
func (t *tail) schedulePinInterruption() *time.Timer {
	const maxDoublingCount = 8
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.AfterFunc(minPinInterruptionDelay<<min(t.interruptionCount, maxDoublingCount), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.hold != nil {
			t.hold = nil
			t.interruptionCount++
			t.releaseSignal.notify()
		}
	})
}
