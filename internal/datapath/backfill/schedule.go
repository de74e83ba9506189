package backfill

import (
	"context"
	"sync"
)

// readSchedule spreads the chunks of a source's workers over time.
//
// A chunk is read at full speed, and only its pieces are paced. Workers that delivered theirs in turns
// would finish together, and then read their next chunks together, on as many cores as there are workers.
type readSchedule struct {
	// deliveryMutex is held while the pieces of one chunk wait for the pacer.
	deliveryMutex sync.Mutex
	// slots has one element for each further worker that may take a chunk. It starts with one, and each chunk adds one.
	slots chan struct{}
}

func newReadSchedule(workerCount int) *readSchedule {
	s := &readSchedule{slots: make(chan struct{}, workerCount)}
	s.addSlot()
	return s
}

func (s *readSchedule) addSlot() {
	select {
	case s.slots <- struct{}{}:
	default:
	}
}

// runInSlot calls copyChunk when a slot is free.
func (s *readSchedule) runInSlot(ctx context.Context, copyChunk func() error) error {
	select {
	case <-s.slots:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer s.addSlot()
	defer s.addSlot()
	return copyChunk()
}
