package pool

import (
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// All routers share a primary's heartbeats, and under writes it needs none.
//
// A heartbeat proves that a quorum has flushed a whole WAL record that was written after the router sent it. Three readings prove the same:
//
//  1. A query that the router sends at the time t of its own clock reads the insert position P.
//  2. A later query reads an insert position Q > P. So a whole record between P and Q was written after t.
//  3. That query or a later one reads that the quorum has flushed Q.
//
// The lease then lasts until t + shardmap.ReadLeaseDuration, and the standbys have every commit that was visible at t.
// All three queries use one session, and so one incarnation. No server's clock is read. See journal/decisions/shared-lease.md.

const (
	walPositionsSQL = "SELECT " + shardmap.IncarnationSQL + ", insert_position, quorum_position FROM pgrekey.read_wal_positions() AS pgrekey_lease"
	// maxQuorumWait limits step 3. With slower standbys each router commits its own heartbeats, which leaves them more time.
	maxQuorumWait      = 100 * time.Millisecond
	quorumPollInterval = 10 * time.Millisecond
	// maxBaseAge keeps the lease from ending before the next renewal.
	maxBaseAge = heartbeatInterval * 3 / 2
)

// walSample is a result of walPositionsSQL.
type walSample struct {
	// sendTime is a value of readClock.
	sendTime                       time.Duration
	incarnation                    string
	insertPosition, quorumPosition int64
}

// walWatch has the samples of one session.
type walWatch struct {
	// base is nil, or step 1 of the next extension.
	base *walSample
	// extensionTime is the sendTime of step 2 of the last extension.
	extensionTime time.Duration
	// hasFailed keeps a shard that lacks the function from logging an error for each renewal.
	hasFailed bool
}

// sampleWAL returns nil if the positions are unknown. A heartbeat then reports the cause, if that matters.
func (c *Connection) sampleWAL() *walSample {
	if c.walWatch.hasFailed {
		return nil
	}
	sample := &walSample{sendTime: readClock()}
	values, err := c.queryWithTimeout(walPositionsSQL)
	if c.walWatch.hasFailed = err != nil; err != nil || values[2] == "" || c.checkIncarnation(values[0]) != nil {
		return nil
	}
	sample.incarnation = values[0]
	sample.insertPosition, _ = strconv.ParseInt(values[1], 10, 64) // Both are of type bigint.
	sample.quorumPosition, _ = strconv.ParseInt(values[2], 10, 64)
	return sample
}

// extendLeaseFromWAL reports whether it has extended the lease. It gives up when a heartbeat is requested, which the caller must then send.
func (c *Connection) extendLeaseFromWAL() bool {
	server, base := c.owner.server, c.walWatch.base
	if base == nil || readClock()-base.sendTime > maxBaseAge {
		return false
	}
	next := c.sampleWAL()
	if next == nil || next.insertPosition <= base.insertPosition {
		return false
	}
	for latest := next; latest.quorumPosition < next.insertPosition; {
		if readClock()-next.sendTime > maxQuorumWait || server.waitForHeartbeatRequest(quorumPollInterval) {
			return false
		}
		if latest = c.sampleWAL(); latest == nil {
			return false
		}
	}
	c.lease = server.extendLease(base.incarnation, base.sendTime+shardmap.ReadLeaseDuration)
	c.walWatch.base, c.walWatch.extensionTime = next, next.sendTime
	return true
}
