package throttle

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// WindowBytes is the most that a shard is read ahead of its last quorum commit.
	WindowBytes = 32 << 20
	// commitBytes is the amount from which a commit is due.
	commitBytes = WindowBytes / 4
	// maxReservationBytes always fits beside an amount for which no commit is due.
	maxReservationBytes = WindowBytes / 2
)

// Window is flow control for the WAL that reading a shard writes, whatever the permitted rate is.
//
// With data checksums, a scan that sets a page's first hint bit logs the whole page, so a table that vacuum has not marked
// all-visible writes as much WAL as is read. If the standbys receive it more slowly, every commit waits for a backlog
// that grows without bound. A commit confirms all earlier WAL, so the backlog stays near WindowBytes.
type Window struct {
	commit func()
	free   *semaphore.Weighted

	mutex sync.Mutex
	// pendingBytes is the reserved amount that no commit has been started for.
	pendingBytes int64
	isCommitting bool
}

// NewWindow returns a Window that calls commit in the background, one call at a time.
// commit must return when a quorum commit on the shard has succeeded or failed.
func NewWindow(commit func()) *Window {
	return &Window{commit: commit, free: semaphore.NewWeighted(WindowBytes)}
}

// ReserveBytes returns when byteCount more bytes may be read.
func (w *Window) ReserveBytes(ctx context.Context, byteCount int64) error {
	byteCount = min(byteCount, maxReservationBytes)
	if err := w.free.Acquire(ctx, byteCount); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingBytes += byteCount
	w.startDueCommit()
	return nil
}

// startDueCommit requires mutex.
func (w *Window) startDueCommit() {
	byteCount := w.pendingBytes
	if w.isCommitting || byteCount < commitBytes {
		return
	}
	w.pendingBytes, w.isCommitting = 0, true
	go func() {
		w.commit()
		w.free.Release(byteCount)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isCommitting = false
		w.startDueCommit()
	}()
}
