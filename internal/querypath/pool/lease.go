package pool

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// The read lease. A failover detaches the standbys, and waits until shardmap.ReadLeaseDuration
// after their last WAL arrived. So if a primary committed a heartbeat through its
// quorum, no other primary accepts a write until that duration after the
// heartbeat was sent, and every answer received before then is current.
// Any other WAL record can serve as that heartbeat, as sharedlease.go describes.

const (
	// heartbeatSQL returns the server's incarnation. Only a commit that wrote WAL waits for the standbys.
	heartbeatSQL = "SELECT " + shardmap.IncarnationSQL + ", pg_catalog.pg_logical_emit_message(true, 'pgrekey_lease', '')"
	// heartbeatInterval leaves two thirds of the lease for the next heartbeat to commit.
	heartbeatInterval = shardmap.ReadLeaseDuration / 3
	// heartbeatRetryDelay follows a failed heartbeat.
	heartbeatRetryDelay = 20 * time.Millisecond
	// recentUseDuration is how long heartbeats continue after the last request.
	recentUseDuration = 3 * time.Second
)

var clockOrigin = time.Now()

// readClock returns the monotonic time, which keeps running while the process is paused.
func readClock() time.Duration { return time.Since(clockOrigin) }

// lease belongs to one incarnation of a server: a restarted server may have been deposed in between.
type lease struct {
	incarnation string
	// expiry is a value of readClock.
	expiry atomic.Int64
}

// ConfirmLease returns nil if every answer that the connection has received so far came from the
// shard's current primary, and showed no commit that a signal or the postmaster's death exposed. An error wraps ErrUnavailable.
func (c *Connection) ConfirmLease(ctx context.Context) error {
	if c.lacksPostmasterCheck || c.owner.server.canHideWarnings.Load() {
		return c.ConfirmByHeartbeat(ctx)
	}
	if err := c.waitForLoggedCommits(ctx); err != nil {
		return err
	}
	if err := c.RequireLease(ctx); err != nil || !c.owner.server.canHideWarnings.Load() { // A renewal can have changed it.
		return err
	}
	return c.ConfirmByHeartbeat(ctx)
}

// ConfirmByPostmasterCheck is ConfirmLease for an answer whose batch lacked fencesql.PostmasterCheck. The connection must be idle.
func (c *Connection) ConfirmByPostmasterCheck(ctx context.Context) error {
	if _, err := c.queryWithTimeout("SELECT " + fencesql.PostmasterCheck); pgwire.GetCode(err) == fence.CodeNotOwner {
		return c.markLost(err)
	} else if err != nil {
		return c.ConfirmByHeartbeat(ctx) // The session's statement_timeout can cancel the check.
	}
	return c.ConfirmLease(ctx)
}

// RequireLease returns nil if the server is the shard's current primary. If the lease has expired, it waits for a heartbeat.
func (c *Connection) RequireLease(ctx context.Context) error {
	answerTime := readClock()
	c.owner.server.recordUse(answerTime)
	if int64(answerTime) < c.lease.expiry.Load() {
		return nil
	}
	return c.waitForLease(ctx, answerTime)
}

// ConfirmByHeartbeat is ConfirmLease, but waits for a heartbeat that is sent after the call.
// That also proves that the standbys have every commit that an answer so far has seen.
func (c *Connection) ConfirmByHeartbeat(ctx context.Context) error {
	server, answerTime := c.owner.server, readClock()
	server.recordUse(answerTime)
	server.requestHeartbeat()
	return c.waitForLease(ctx, answerTime+shardmap.ReadLeaseDuration)
}

// waitForLease returns nil when the lease lasts beyond minExpiry, a value of readClock.
func (c *Connection) waitForLease(ctx context.Context, minExpiry time.Duration) error {
	server := c.owner.server
	timeout := time.After(server.pool.options.WaitTimeout)
	for {
		current, renewed := server.watchLease()
		if int64(minExpiry) < c.lease.expiry.Load() {
			return nil
		}
		if current != c.lease {
			return c.markLost(fmt.Errorf("the server of shard %s has restarted", server.shard))
		}
		server.recordUse(readClock())
		select {
		case <-renewed:
		case <-server.ctx.Done():
			return c.markLost(context.Cause(server.ctx))
		case <-ctx.Done():
			return c.markLost(context.Cause(ctx))
		case <-timeout:
			return c.markLost(fmt.Errorf("shard %s committed no heartbeat through its standbys for %s",
				server.shard, server.pool.options.WaitTimeout))
		}
	}
}

// sendHeartbeat extends the lease of the connection's incarnation. It also makes
// every earlier commit of the server quorum-durable, which a restart does not.
func (c *Connection) sendHeartbeat() error {
	c.checkLogLevels()
	sendTime := readClock()
	values, err := c.queryWithTimeout(heartbeatSQL)
	if err != nil {
		return c.markLost(err)
	}
	if err := c.checkIncarnation(values[0]); err != nil {
		return c.markLost(err)
	}
	c.lease = c.owner.server.extendLease(values[0], sendTime+shardmap.ReadLeaseDuration)
	return nil
}

func (s *server) watchLease() (current *lease, renewed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lease.Load(), s.leaseRenewed
}

func (s *server) extendLease(incarnation string, expiry time.Duration) *lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.lease.Load()
	if current.incarnation != incarnation {
		current = &lease{incarnation: incarnation}
		s.lease.Store(current)
	}
	if expiry-shardmap.ReadLeaseDuration > s.revocationTime {
		current.expiry.Store(max(current.expiry.Load(), int64(expiry)))
	}
	close(s.leaseRenewed)
	s.leaseRenewed = make(chan struct{})
	return current
}

// revokeLease makes every answer wait for a later heartbeat, because the server exposes a commit that its standbys can lack.
func (s *server) revokeLease() {
	s.mutex.Lock()
	s.revocationTime = readClock()
	s.lease.Load().expiry.Store(0)
	s.mutex.Unlock()
	s.requestHeartbeat()
}

func (s *server) requestHeartbeat() {
	select {
	case s.isHeartbeatRequested <- struct{}{}:
	default:
	}
}

// recordUse keeps the heartbeats running. It rarely writes, so that concurrent requests share the cache line.
func (s *server) recordUse(now time.Duration) {
	if now-time.Duration(s.lastUseTime.Load()) > heartbeatInterval {
		s.lastUseTime.Store(int64(now))
		select {
		case s.isUsed <- struct{}{}:
		default:
		}
	}
}

// runHeartbeats renews the lease while the server is in recent use. Its connection
// is outside the role's limit, since the holders of all others may be waiting for it.
func (s *server) runHeartbeats() {
	var connection *Connection
	for s.ctx.Err() == nil {
		now := readClock()
		if now-time.Duration(s.lastUseTime.Load()) > recentUseDuration {
			connection = s.waitForUse(connection)
			continue
		}
		isRequested := false
		if connection != nil {
			renewalTime := max(time.Duration(s.lease.Load().expiry.Load())-shardmap.ReadLeaseDuration, connection.walWatch.extensionTime)
			delay := renewalTime + heartbeatInterval - now
			if isRequested = s.waitForHeartbeatRequest(delay); delay > 0 && !isRequested {
				continue
			}
		}
		var err error
		s.renewalStartTime.CompareAndSwap(0, int64(readClock()))
		if connection, err = s.renewLease(connection, isRequested); err == nil {
			s.renewalStartTime.Store(0)
			continue
		}
		s.pool.options.Logger.Debug("heartbeat failed", "shard", s.shard, "error", err)
		_ = timeutil.Sleep(s.ctx, heartbeatRetryDelay)
	}
}

// waitForHeartbeatRequest reports whether it has taken a request of requestHeartbeat within timeout.
func (s *server) waitForHeartbeatRequest(timeout time.Duration) bool {
	var timedOut <-chan time.Time
	if len(s.isHeartbeatRequested) == 0 { // Only this goroutine receives, so a pending request wins.
		timedOut = time.After(timeout)
	}
	select {
	case <-s.isHeartbeatRequested:
		return true
	case <-timedOut:
	case <-s.ctx.Done():
	}
	return false
}

// isHeartbeatOverdue reports whether the server has left a heartbeat unconfirmed for heartbeatInterval.
func (s *server) isHeartbeatOverdue() bool {
	startTime := time.Duration(s.renewalStartTime.Load())
	return startTime != 0 && readClock()-startTime > heartbeatInterval
}

// renewLease extends the lease on connection, or on a new one if it is nil, and returns the connection if it is still usable.
// Unless isRequested, it sends a heartbeat only if no other WAL has reached the standbys.
func (s *server) renewLease(connection *Connection, isRequested bool) (*Connection, error) {
	if connection == nil {
		connection, err := s.lastDialedPool.Load().openHeartbeatConnection()
		if err != nil {
			s.selectHeartbeatRole()
		}
		return connection, err
	}
	connection.refreshSessionCount(sessionCountInterval) // The heartbeat reports a lost connection.
	connection.checkLogLevels()
	if !isRequested && connection.extendLeaseFromWAL() {
		return connection, nil
	}
	sendTime := readClock()
	if err := connection.sendHeartbeat(); err != nil {
		connection.close()
		return nil, err
	}
	if !isRequested && readClock()-sendTime < maxQuorumWait {
		connection.walWatch.base = connection.sampleWAL()
	}
	return connection, nil
}

// selectHeartbeatRole follows a failed dial, which can be the refusal of one role. It selects a random one that has connected before.
func (s *server) selectHeartbeatRole() {
	s.pool.mutex.RLock()
	defer s.pool.mutex.RUnlock()
	var candidates []*rolePool
	for _, candidate := range s.pool.rolePools {
		if candidate.server == s && candidate.openedCount.Load() > 0 {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) > 0 {
		s.lastDialedPool.Store(candidates[rand.IntN(len(candidates))])
	}
}

// waitForUse returns after a request or the idle timeout. In the second case it closes connection, unless the shard is warm.
// Meanwhile it counts the sessions if the router has connections that it would give up on a congested primary.
func (s *server) waitForUse(connection *Connection) *Connection {
	idleTimeout := time.After(s.pool.options.IdleTimeout)
	for {
		select {
		case <-s.isUsed:
		case <-s.ctx.Done():
		case <-time.After(idleSessionCountInterval):
			if connection != nil && s.connectionCount.Load() == 1 && s.isCongested() {
				connection.close()
				return nil
			} else if connection != nil && s.connectionCount.Load() > 1 {
				startTime := s.renewalStartTime.Swap(int64(readClock()))
				connection.readSessionCount()
				s.renewalStartTime.Store(startTime)
			}
			continue
		case <-idleTimeout:
			if connection != nil && !isWarm(s.pool.options.View.GetState(), s.shard) {
				connection.close()
				return nil
			}
		}
		return connection
	}
}
