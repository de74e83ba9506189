package simulation

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The limits of docs/guarantees.md on the wait of a write.
const (
	crashLimit   = time.Second
	cutLimit     = 2 * time.Second
	silenceLimit = 3 * time.Second
)

// checkAcknowledgement runs when primary learns that a standby has record, which it wrote at writeTime.
func (c *cluster) checkAcknowledgement(primary *server, record *walRecord, writeTime time.Time) {
	s := primary.host.shard
	switch {
	case s.lastAcknowledged.hasAncestor(record):
		return
	case !record.hasAncestor(s.lastAcknowledged):
		c.reportViolation("lost commit: %s acknowledged %s without the acknowledged %s", primary.host.name, record, s.lastAcknowledged)
	case s.lastPrimary != primary && s.lastPrimary.isServing() && time.Now().Before(s.leaseEndTime):
		c.reportViolation("stale read: %s acknowledged a commit during the lease of %s", primary.host.name, s.lastPrimary.host.name)
	}
	s.lastAcknowledged, s.lastPrimary, s.leaseEndTime = record, primary, writeTime.Add(shardmap.ReadLeaseDuration)
}

// listRangeShards returns the shards that store rangeIndex in the target layout if isNew, and else in the old one.
func (c *cluster) listRangeShards(rangeIndex int, isNew bool) []string {
	owners, _ := c.store.state.Map.ListOwnersAndFollowers([]int{rangeIndex}, isNew)
	return owners
}

// checkWrite runs when owner acknowledges a write to rangeIndex at lsn.
func (c *cluster) checkWrite(owner *shard, rangeIndex int, lsn uint64) {
	for _, name := range c.listRangeShards(rangeIndex, !owner.isNew) {
		if other := c.shards[name]; other.lastAcknowledged.database.ranges[rangeIndex].mode != modeClosed {
			c.reportViolation("two homes: %s acknowledged a write to range %d, which is not closed on %s", owner.name, rangeIndex, name)
		} else if other.writeLSNs[rangeIndex] > owner.appliedLSNs[other] {
			c.reportViolation("lost commit: %s serves range %d without the last write of %s", owner.name, rangeIndex, name)
		}
	}
	owner.writeLSNs[rangeIndex] = max(owner.writeLSNs[rangeIndex], lsn)
}

// checkWait runs when a probe that began at startTime is acknowledged.
func (c *cluster) checkWait(key rowKey, startTime time.Time, wasInCut bool) {
	limit := c.waitLimit
	if limit == 0 {
		return
	} else if wasInCut && limit != cutLimit {
		limit += cutLimit // A cut holds its ranges during a failover of one of its shards.
	}
	wait := time.Since(startTime)
	c.result.MaxWaits[limit] = max(c.result.MaxWaits[limit], wait)
	if wait > limit {
		c.reportViolation("slow write: key %+v waited %s, and the limit is %s", key, wait, limit)
	}
}

// checkTransfers requires that no transaction is prepared.
func (c *cluster) checkTransfers() {
	for _, finished := range c.transfers {
		missing := slices.DeleteFunc(slices.Clone(finished.shards), func(name string) bool {
			return slices.Contains(c.findPrimary(c.store.state, name).getDatabase().transferIDs, finished.id)
		})
		if len(missing) == 0 {
			c.result.TransferCount++
		} else if finished.isAcknowledged || len(missing) < len(finished.shards) {
			c.reportViolation("lost commit: a transaction on %v is missing on %v", finished.shards, missing)
		}
	}
}

// isHealthy reports whether every replica is ready, and no write has been waiting since before startTime.
func (c *cluster) isHealthy(startTime time.Time) bool {
	for _, probeTime := range c.runningProbeTimes {
		if probeTime.Before(startTime) {
			return false
		}
	}
	for name, group := range c.store.state.Groups {
		if slices.ContainsFunc(c.shards[name].hosts, func(h *host) bool { return h.server == nil || h.agent.readyTerm != group.Term }) ||
			c.areTransfersStopped && len(c.findPrimary(c.store.state, name).getDatabase().prepared) > 0 {
			return false
		}
	}
	return true
}
