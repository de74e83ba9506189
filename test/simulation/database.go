package simulation

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// rangeMode is also the step of a range's version, as in package fence.
type rangeMode int64

const (
	modeFrozen rangeMode = iota
	modeClosed
	modeServing
)

// rangeState is a row of pgrekey.range_state. Its version orders by cutID, then by mode.
type rangeState struct {
	cutID int64
	mode  rangeMode
}

// database is the replicated content of a shard. Records share its slices, so a change must copy them.
type database struct {
	ranges    []rangeState
	prepared  []preparedRow
	decisions []decisionRow
	// transferIDs has the committed transactions that span shards.
	transferIDs []string
}

type preparedRow struct {
	twophase.PreparedTransaction
	rangeIndex int
}

type decisionRow struct {
	twophase.Decision
	recordTime time.Time
}

// lock is one of a primary's locks, which a failover releases.
type lock struct {
	// ranges are held exclusively by a freeze, and in shared mode by a writer.
	ranges   []int
	isFreeze bool
	// decisionID is held exclusively by a resolver, and in shared mode by a coordinator.
	decisionID               string
	isResolver, isCommitting bool
	// idleSince is the time of the last statement of a coordinator.
	idleSince time.Time
}

func (s *server) acquireLock(acquired *lock) *lock {
	s.locks = append(s.locks, acquired)
	return acquired
}

func (c *cluster) releaseLock(s *server, released *lock) {
	s.locks = slices.DeleteFunc(s.locks, func(held *lock) bool { return held == released })
	c.signalWaiters(&s.changed)
}

func (s *server) hasRangeLock(rangeIndex int, isFreeze bool) bool {
	return slices.ContainsFunc(s.locks, func(held *lock) bool { return held.isFreeze == isFreeze && slices.Contains(held.ranges, rangeIndex) })
}

func (s *server) hasPreparedWriter(rangeIndex int) bool {
	return slices.ContainsFunc(s.getDatabase().prepared, func(row preparedRow) bool { return row.rangeIndex == rangeIndex })
}

func (s *server) hasWriter(rangeIndex int) bool {
	return s.hasRangeLock(rangeIndex, false) || s.hasPreparedWriter(rangeIndex)
}

// lockRange is the fence's check of a writer.
func (c *cluster) lockRange(primary *server, rangeIndex int) (*lock, error) {
	c.waitUntil(func() bool { return primary.isStopped || !primary.hasRangeLock(rangeIndex, true) }, &primary.changed)
	if primary.isStopped {
		return nil, errConnectionLost
	} else if primary.getDatabase().ranges[rangeIndex].mode != modeServing {
		return nil, errWrongShard
	}
	return primary.acquireLock(&lock{ranges: []int{rangeIndex}}), nil
}

// commitWrite ends the transaction of writer.
func (c *cluster) commitWrite(primary *server, writer *lock, change func(*database)) error {
	if primary.isStopped {
		return errConnectionLost
	}
	writer.isCommitting = true
	lsn := primary.host.disk.wal.LSN + 1
	err := c.commitChange(primary, change)
	if err == nil {
		c.checkWrite(primary.host.shard, writer.ranges[0], lsn)
	}
	c.releaseLock(primary, writer)
	return err
}

// setMode is pgrekey.set_mode. With mustBeFrozen, it changes only the ranges that cut has frozen.
func (c *cluster) setMode(primary *server, cut *shardmap.Cut, mode rangeMode, mustBeFrozen bool) error {
	next, isAccepted := rangeState{cutID: cut.ID, mode: mode}, true
	err := c.commitChange(primary, func(changed *database) {
		changed.ranges = slices.Clone(changed.ranges)
		for _, rangeIndex := range cut.Ranges {
			if !slices.Contains(c.listRangeShards(rangeIndex, primary.host.shard.isNew), primary.host.shard.name) {
				continue
			}
			state := &changed.ranges[rangeIndex]
			isOlder := state.cutID < cut.ID || state.cutID == cut.ID && state.mode < mode
			if isOlder && (!mustBeFrozen || *state == rangeState{cutID: cut.ID, mode: modeFrozen}) {
				*state = next
			}
			isAccepted = isAccepted && *state == next
		}
	})
	if err == nil && !isAccepted {
		return fence.ErrRefused
	}
	return err
}

// freezeRanges is pgrekey.freeze_ranges.
func (c *cluster) freezeRanges(primary *server, cut *shardmap.Cut, timeout time.Duration) error {
	freeze := primary.acquireLock(&lock{ranges: cut.Ranges, isFreeze: true})
	defer c.releaseLock(primary, freeze)
	for deadline := time.Now().Add(timeout); !primary.isStopped && slices.ContainsFunc(cut.Ranges, primary.hasWriter); {
		if !time.Now().Before(deadline) {
			return fence.ErrBlocked
		}
		c.waitForSignal(time.Until(deadline), &primary.changed)
	}
	return c.setMode(primary, cut, modeFrozen, false)
}
