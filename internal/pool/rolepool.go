package pool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// livenessCheckIdleDuration is the idle time from which a connection is checked before use.
	livenessCheckIdleDuration = 10 * time.Millisecond
	// resetSettingsSQL restores the settings of a new connection. RESET ALL omits the first two.
	resetSettingsSQL = "RESET SESSION AUTHORIZATION; RESET ROLE; RESET ALL; "
)

// rolePool has the connections of one role to one server.
type rolePool struct {
	server      *server
	user        string
	admission   *admission
	isOpening   atomic.Bool
	openedCount atomic.Int64
	// warmCount is the number of connections that are kept for a cut.
	warmCount atomic.Int64

	mutex sync.Mutex
	// idle is ordered by release time.
	idle []*Connection
	// waiters hold a slot and receive the next connection that is released or opened, so
	// that no request waits for a handshake while another connection is free.
	// They are empty unless idle is, and dialCount is positive unless they are empty.
	waiters   []chan delivery
	dialCount int
}

type delivery struct {
	connection *Connection
	err        error
}

func newRolePool(server *server, user string) *rolePool {
	return &rolePool{server: server, user: user, admission: newAdmission(server.pool.options.MaxConnectionCount)}
}

func (r *rolePool) acquire(ctx context.Context, request Request) (*Connection, error) {
	taken := newSlot(request)
	if err := r.takeSlot(ctx, taken); err != nil {
		return nil, err
	}
	if err := r.server.checkAdmission(request); err != nil {
		r.admission.releaseSlot(taken)
		return nil, err
	}
	connection, err := r.getConnection(ctx, request.SettingsSQL)
	if err != nil {
		r.admission.releaseSlot(taken)
		return nil, err
	}
	connection.slot = taken
	return connection, nil
}

func (r *rolePool) takeSlot(ctx context.Context, requested slot) (err error) {
	granted := r.admission.requestSlot(requested)
	if granted == nil {
		return nil
	}
	waitTimeout := r.server.pool.options.WaitTimeout
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-r.server.ctx.Done():
		err = fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(r.server.ctx))
	case <-time.After(waitTimeout):
		usedCount, tenantCount := r.admission.countSlots(requested.tenant)
		err = fmt.Errorf("%w: no connection of role %q to shard %s was available for %s: %d of %d are in use, %d of them by the statement's tenant",
			ErrExhausted, r.user, r.server.shard, waitTimeout, usedCount, r.admission.maxLimit, tenantCount)
	}
	r.admission.cancelRequest(requested, granted)
	return err
}

// getConnection returns an idle or new connection with the settings of settingsSQL.
func (r *rolePool) getConnection(ctx context.Context, settingsSQL string) (*Connection, error) {
	now := readClock()
	r.server.recordUse(now)
	connection, err := r.takeConnection(ctx, settingsSQL)
	for err == nil && !connection.isReusable(now) {
		connection.close()
		connection, err = r.takeConnection(ctx, settingsSQL)
	}
	if err != nil {
		return nil, err
	}
	if err := connection.applySettings(settingsSQL); err != nil {
		r.pushIdle(connection)
		return nil, err
	}
	return connection, nil
}

func (c *Connection) applySettings(settingsSQL string) error {
	if c.settingsSQL != settingsSQL {
		// The statements form one transaction, so a failure changes nothing.
		if _, err := c.queryWithTimeout(resetSettingsSQL + settingsSQL); err != nil {
			return err
		}
		c.settingsSQL = settingsSQL
	}
	return nil
}

// isReady reports whether the connection can become idle.
func (c *Connection) isReady() bool { return !c.isClosed.Load() && !c.isBusy && c.status == StatusIdle }

func (c *Connection) isReusable(now time.Duration) bool {
	return !c.isClosed.Load() && c.lease == c.owner.server.lease.Load() && (now-c.releaseTime < livenessCheckIdleDuration || c.IsAlive())
}

// openConnection dials and sends the first heartbeat.
func (r *rolePool) openConnection() (*Connection, error) {
	connection, err := r.dial()
	if err != nil {
		return nil, err
	}
	if err := connection.sendHeartbeat(); err != nil {
		connection.close()
		return nil, err
	}
	if r.server.mayLackPostmasterCheck {
		// Any failure selects the heartbeats, which are always safe. The connection's first user notices a lost one.
		values, err := connection.queryWithTimeout("SELECT pgrekey.can_check_postmaster()")
		connection.lacksPostmasterCheck = err != nil || values[0] != "t"
	}
	r.openedCount.Add(1)
	r.server.lastDialedPool.Store(r)
	r.server.startHeartbeats()
	return connection, nil
}

// takeConnection returns an idle connection, or else the first that is released or opened.
func (r *rolePool) takeConnection(ctx context.Context, settingsSQL string) (*Connection, error) {
	r.mutex.Lock()
	if len(r.idle) > 0 {
		defer r.mutex.Unlock()
		return r.popIdle(settingsSQL), nil
	}
	waiter := make(chan delivery, 1)
	r.waiters = append(r.waiters, waiter)
	r.startDials()
	r.mutex.Unlock()
	select {
	case received := <-waiter:
		return received.connection, received.err
	case <-ctx.Done():
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.waiters, waiter); index >= 0 {
		r.waiters = slices.Delete(r.waiters, index, index+1)
		return nil, context.Cause(ctx)
	}
	received := <-waiter
	return received.connection, received.err
}

// startDials opens a connection for each waiter, but at most doubles the number that were ever opened.
// On a new primary, a handshake for every held request would delay its standby's attachment and the first commits.
// It requires mutex.
func (r *rolePool) startDials() {
	for len(r.waiters) > r.dialCount && int64(r.dialCount) <= r.openedCount.Load() {
		r.dialCount++
		go r.openForWaiter()
	}
}

func (r *rolePool) openForWaiter() {
	connection, err := r.openConnection()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.dialCount--; err == nil {
		r.deliverNew(connection)
		r.startDials()
	}
	for err != nil && len(r.waiters) > r.dialCount {
		r.deliver(delivery{err: err})
	}
}

// deliverNew is deliver, but an idle new connection is used last, since its caches are cold. It requires mutex.
func (r *rolePool) deliverNew(connection *Connection) {
	if len(r.idle) == 0 {
		r.deliver(delivery{connection: connection})
		return
	}
	connection.releaseTime = r.idle[0].releaseTime - 1
	r.idle = slices.Insert(r.idle, 0, connection)
}

// deliver passes result to the first waiter, or makes its connection idle. It requires mutex.
func (r *rolePool) deliver(result delivery) {
	if result.err == nil {
		result.connection.releaseTime = readClock()
	}
	if len(r.waiters) == 0 {
		r.idle = append(r.idle, result.connection)
		return
	}
	r.waiters[0] <- result
	r.waiters = r.waiters[1:]
}

// popIdle returns the most recently used connection, preferably one that has settingsSQL. It requires mutex.
func (r *rolePool) popIdle(settingsSQL string) *Connection {
	selectedIndex := len(r.idle) - 1
	for index, connection := range slices.Backward(r.idle) {
		if connection.settingsSQL == settingsSQL {
			selectedIndex = index
			break
		}
	}
	connection := r.idle[selectedIndex]
	r.idle = slices.Delete(r.idle, selectedIndex, selectedIndex+1)
	return connection
}

func (r *rolePool) pushIdle(connection *Connection) {
	if !connection.isReady() {
		connection.close()
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deliver(delivery{connection: connection})
}

// Release returns the connection to its pool. An open transaction is rolled back
// in the background, and a connection with unread replies is closed.
func (c *Connection) Release() {
	if len(c.batch) > 0 {
		c.Interrupt() // The statement cache includes the unsent batch.
	}
	if c.status == StatusIdle || c.isBusy || c.isClosed.Load() {
		c.returnToPool()
		return
	}
	go func() {
		_, _ = c.queryWithTimeout("ROLLBACK") // After a failure, pushIdle closes the connection.
		c.returnToPool()
	}()
}

func (c *Connection) returnToPool() {
	owner, released := c.owner, c.slot
	owner.pushIdle(c)
	owner.admission.releaseSlot(released)
}

// closeExpired closes the connections that exceeded the idle timeout, but keeps retainedCount.
func (r *rolePool) closeExpired(retainedCount int) {
	oldestReleaseTime := readClock() - r.server.pool.options.IdleTimeout
	r.mutex.Lock()
	expiredCount := 0
	for expiredCount < len(r.idle)-retainedCount && r.idle[expiredCount].releaseTime < oldestReleaseTime {
		expiredCount++
	}
	expired := slices.Clone(r.idle[:expiredCount])
	r.idle = slices.Delete(r.idle, 0, expiredCount)
	r.mutex.Unlock()
	for _, connection := range expired {
		connection.close()
	}
}

func (r *rolePool) countConnections() int {
	usedCount, _ := r.admission.countSlots(0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.idle) + usedCount
}
