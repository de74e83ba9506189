package backfill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// A destination has a backlog while its batches exceed its share of the memory. Further ones are spilled to disk, so
// that the others continue and no block is read twice. If too many destinations have a backlog, the workers wait instead.
const (
	// maxSpilledShare bounds the share of the recent rows that belongs to destinations that answer and have a backlog.
	maxSpilledShare = 0.4
	// recentBytesDecay is applied to destination.recentBytes for each chunk.
	recentBytesDecay    = 7.0 / 8
	backlogPollInterval = 2 * time.Millisecond
	// minSlowBacklogBytes is the spilled size from which FindSlowestDestination names a destination.
	minSlowBacklogBytes = 8 << 20
)

func (c *Copier) hasBacklog(d *destination) bool {
	joined := d.findActiveMembership()
	return joined != nil &&
		(joined.spilledBytes.Load() > 0 || d.pendingBytes.Load() > c.getWindowBytes(d)+c.Budget.getDestinationShareBytes(len(c.destinations))/2)
}

// isSpillUseful reports whether reading on serves enough destinations. The caller holds readSchedule.deliveryMutex.
func (c *Copier) isSpillUseful() bool {
	var totalBytes, backlogBytes float64
	hasReadyDestination := false
	for _, d := range c.destinations {
		if joined := d.findActiveMembership(); joined == nil || !joined.lacksRows {
			continue
		}
		totalBytes += d.recentBytes
		if !c.hasBacklog(d) {
			hasReadyDestination = true
		} else if d.measureSilence() < stallTimeout {
			backlogBytes += d.recentBytes
		}
	}
	return hasReadyDestination && backlogBytes <= maxSpilledShare*totalBytes
}

// spillOrWait returns when d has no backlog, or when it has spilled request and released its buffer.
// It does not wait during a pause, because a reverse copy may need the caller's memory. The caller holds readSchedule.deliveryMutex.
func (c *Copier) spillOrWait(ctx context.Context, d *destination, request *shufflepb.LoadRowsRequest) (isSpilled bool, err error) {
	c.blockedWorkerCount.Add(1)
	defer c.blockedWorkerCount.Add(-1)
	defer c.isWaitingForBacklogs.Store(false)
	for canWrite := true; c.hasBacklog(d) && !c.Pacer.IsPaused(); {
		isUseful := c.isSpillUseful()
		if c.isWaitingForBacklogs.Store(!isUseful); isUseful && canWrite && c.Budget.hasSpillSpace(int64(request.CountRowBytes())) {
			err := d.membership.Load().spillRequest(request)
			if err == nil {
				pool.Put(request.GetRows())
				return true, nil
			} else if canWrite = false; !errors.Is(err, errNoSpillSpace) && !errors.Is(err, os.ErrClosed) {
				c.spillWarning.Do(func() { c.Logger.Warn("the backfill cannot spill the rows of a slow destination", "error", err) })
			}
		}
		if err := timeutil.Sleep(ctx, backlogPollInterval); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (m *membership) spillRequest(request *shufflepb.LoadRowsRequest) error {
	recordBytes, err := m.spill.pushRequest(request)
	if err != nil {
		return err
	}
	m.spilledBytes.Add(recordBytes)
	select {
	case m.spillSignal <- struct{}{}:
	default:
	}
	return nil
}

func (m *membership) discardSpill() {
	m.spill.discardRequests()
	m.isSpillDiscarded.Store(true)
}

// sendSpilledRequests keeps the window of d full until joined ends, and then discards the rest.
func (c *Copier) sendSpilledRequests(d *destination, joined *membership) {
	defer joined.discardSpill()
	for joined.ctx.Err() == nil {
		switch {
		case joined.spilledBytes.Load() == 0:
			select {
			case <-joined.spillSignal:
			case <-joined.ctx.Done():
			}
		case c.Budget.spareDiskBytes.Load() < 0: // The low disk pauses the backfill, so the files would stay.
			joined.suspend(errNoSpillSpace)
		case c.Pacer.IsPaused():
			_ = timeutil.Sleep(joined.ctx, maxPollInterval) // The loop ends with joined.ctx.
		case d.pendingBytes.Load() > c.getWindowBytes(d):
			_ = timeutil.Sleep(joined.ctx, backlogPollInterval)
		default:
			if err := c.sendSpilledRequest(d, joined); err != nil {
				joined.suspend(fmt.Errorf("read its spilled rows: %w", err))
			}
		}
	}
}

// sendSpilledRequest paces the request again, because reading and sending it also load the host.
func (c *Copier) sendSpilledRequest(d *destination, joined *membership) error {
	var recordBytes, acquiredBytes int64
	request, err := joined.spill.popRequest(func(byteCount int64) error {
		if err := c.Pacer.WaitForBytes(joined.ctx, int(byteCount)); err != nil {
			return err
		}
		weight := min(byteCount+requestOverheadBytes, c.Budget.memoryBytes/spillMemoryDivisor)
		if err := c.Budget.spillMemory.Acquire(joined.ctx, weight); err != nil {
			return err
		}
		recordBytes, acquiredBytes = byteCount, weight
		return nil
	})
	if err != nil {
		c.Budget.spillMemory.Release(acquiredBytes)
		return err
	}
	c.submitDelivery(d, delivery{request: request, pooledRows: request.GetRows(), spillBudgetBytes: acquiredBytes})
	joined.spilledBytes.Add(-recordBytes)
	return nil
}

// waitUntilSpillsAreSent returns when every spilled request has been submitted or discarded. No worker may be running.
func (c *Copier) waitUntilSpillsAreSent() {
	hasSpill := func(d *destination) bool {
		joined := d.membership.Load()
		return joined != nil && joined.spilledBytes.Load() > 0 && !joined.isSpillDiscarded.Load()
	}
	for slices.ContainsFunc(c.destinations, hasSpill) {
		time.Sleep(minPollInterval)
	}
}

// FindSlowestDestination returns the shard that has the most spilled rows, or "" if none has minSlowBacklogBytes.
func (c *Copier) FindSlowestDestination() (shard string) {
	if c.copies.Load() == nil { // c.destinations is incomplete.
		return ""
	}
	maxBytes := int64(minSlowBacklogBytes)
	for _, d := range c.destinations {
		if byteCount := d.countSpilledBytes(); byteCount >= maxBytes {
			shard, maxBytes = d.stream.GetDestination(), byteCount
		}
	}
	return shard
}
