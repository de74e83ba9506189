package pool

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
)

const (
	// livenessCheckIdleDuration is the idle time from which a connection is checked before use.
	livenessCheckIdleDuration = 10 * time.Millisecond
	// maxWaitFactor times Options.WaitTimeout limits the wait in a queue that advances.
	maxWaitFactor = 6
	// resetSettingsSQL restores the settings of a new connection. RESET ALL omits the first two.
	resetSettingsSQL = "RESET SESSION AUTHORIZATION; RESET ROLE; RESET ALL; "
)

// rolePool has the connections of one role to one server.
type rolePool struct {
	server     *server
	user       string
	definition roleDefinition
	admission  *admission
	// These admit the requests with Request.IsDedicated and Request.IsSingleton.
	dedicatedAdmission, singletonAdmission *admission

	isOpening   atomic.Bool
	openedCount atomic.Int64
	// loginDelay is dialDemand.loginDelay.
	loginDelay atomic.Int64
	// roundTripTime is the shortest TCP handshake, because a busy router measures a longer one.
	roundTripTime atomic.Int64
	// openCount is the number of the role's sessions on the server, also of those outside the limits.
	openCount atomic.Int64
	roleCount atomic.Pointer[roleCount]
	// refusalEndTime is the value of readClock until which the server's last refusal for too many connections prevents dials.
	refusalEndTime atomic.Int64
	// warmCount is the number of connections that are kept for a cut.
	warmCount atomic.Int64
	// predefinedSettings has, as keys, the names for which isPredefined is true.
	predefinedSettings sync.Map

	mutex sync.Mutex
	// idle is ordered by release time.
	idle []*Connection
	// slowStart applies to the dials for waiters.
	slowStart slowStart
	// waiters hold a slot and receive the next connection that is released or opened, so
	// that no request waits for a handshake while another connection is free.
	// They are empty unless idle is, and dialCount is positive unless they are empty.
	waiters []connectionWaiter
	// dialCount is the number of calls of openForWaiter, of which handshakeCount are connecting.
	dialCount, handshakeCount int
	growth                    growthPacer
}

type connectionWaiter struct {
	delivered chan delivery
	// startTime is a value of readClock.
	startTime time.Duration
	// hasPriority is true if a transaction or a running statement waits for the request.
	hasPriority bool
	slot        slot
}

type delivery struct {
	connection *Connection
	err        error
}

func newRolePool(server *server, user string) *rolePool {
	limit := server.pool.options.MaxConnectionCount
	return &rolePool{
		server: server, user: user, admission: newAdmission(limit), dedicatedAdmission: newAdmission(limit), singletonAdmission: newAdmission(1),
	}
}

func (r *rolePool) selectAdmission(requested slot) *admission {
	switch {
	case requested.isDedicated:
		return r.dedicatedAdmission
	case requested.isSingleton:
		return r.singletonAdmission
	}
	return r.admission
}

func (r *rolePool) releaseSlot(released slot) {
	r.selectAdmission(released).releaseSlot(released)
}

func (r *rolePool) acquireConnection(ctx context.Context, request Request) (*Connection, error) {
	for {
		taken, err := r.takeSlot(ctx, &request)
		if err != nil {
			return nil, err
		}
		if err := r.server.checkAdmission(request); err != nil {
			r.releaseSlot(taken)
			return nil, err
		}
		connection, err := r.getConnection(ctx, &request)
		if err == nil {
			connection.slot = taken
			return connection, nil
		} else if !errors.Is(err, errSlotRevoked) {
			r.releaseSlot(taken)
			return nil, err
		}
	}
}

// takeSlot sets request.IsHolder if request.BecameHolder is closed while it waits.
func (r *rolePool) takeSlot(ctx context.Context, request *Request) (taken slot, err error) {
	requested := newSlot(request)
	admission := r.selectAdmission(requested)
	granted := admission.requestSlot(requested, request.HeldDuration)
	if granted == nil {
		return requested, nil
	}
	waitTimeout, startTime := r.server.pool.options.WaitTimeout, readClock()
	for err == nil {
		deadline := min(max(startTime, admission.getGrantTime(requested))+waitTimeout, startTime+maxWaitFactor*waitTimeout)
		if readClock() >= deadline {
			usedCount, tenantCount := admission.countSlots(requested.tenant)
			err = fmt.Errorf("%w: no connection of role %q to shard %s was available for %s: %d of %d are in use, %d of them by the statement's tenant",
				ErrExhausted, r.user, r.server.shard, (deadline - startTime).Round(time.Millisecond), usedCount, admission.getBudgetLimit(), tenantCount)
			break
		}
		select {
		case <-granted:
			return requested, nil
		case <-request.BecameHolder:
			admission.cancelRequest(requested, granted)
			request.IsHolder, request.BecameHolder, request.HeldDuration = true, nil, request.HeldDuration+readClock()-startTime
			return r.takeSlot(ctx, request)
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-r.server.ctx.Done():
			err = fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(r.server.ctx))
		case <-time.After(deadline - readClock()):
		}
	}
	admission.cancelRequest(requested, granted)
	return slot{}, err
}

// getConnection returns an idle or new connection with the settings of request.
func (r *rolePool) getConnection(ctx context.Context, request *Request) (*Connection, error) {
	now := readClock()
	r.server.recordUse(now)
	connection, err := r.takeConnection(ctx, request)
	for err == nil && (!connection.isReusable(now) || !connection.checkRole()) {
		connection.close()
		connection, err = r.takeConnection(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return r.prepareSession(connection, request)
}

// isReady reports whether the connection can become idle.
func (c *Connection) isReady() bool { return !c.isClosed.Load() && !c.isBusy && c.status == StatusIdle }

func (c *Connection) isReusable(now time.Duration) bool {
	return !c.isClosed.Load() && c.lease == c.owner.server.lease.Load() &&
		(now-c.releaseTime < livenessCheckIdleDuration || c.readLateSync() && c.IsAlive())
}

// openConnection dials and sends the first heartbeat. hasPriority is as in countFreeConnections.
func (r *rolePool) openConnection(hasPriority bool) (*Connection, error) {
	return r.openWithDialer(func() (*Connection, error) { return r.dialWithinBudget(hasPriority) })
}

// openHeartbeatConnection is openConnection outside the budget. Without a lease, the holders of the other connections could not release them.
func (r *rolePool) openHeartbeatConnection() (*Connection, error) {
	return r.openWithDialer(func() (*Connection, error) { return r.dialRegistered(internalSessionSettings) })
}

func (r *rolePool) openWithDialer(dial func() (*Connection, error)) (*Connection, error) {
	// The first OID of a shard cannot reveal a new role. On attached shards, the password in the map does not either.
	if _, isKnown := r.definition.user.oids.Load(r.server.shard); !isKnown && r.server.login.Name != "" {
		r.server.pool.rereadIdentity(r.user, r.definition.user)
	}
	roleVersion := r.definition.version.Load()
	connection, err := dial()
	if err != nil {
		return nil, err
	}
	if connection.roleVersion = roleVersion; r.definition.expiryTime.Load() == 0 {
		connection.readRoleDefinition()
	} else {
		connection.readIdentity()
	}
	if err := connection.sendHeartbeat(); err != nil {
		connection.close()
		return nil, err
	}
	if r.server.mayLackPostmasterCheck {
		// Any failure selects the heartbeats, which are always safe. The connection's first user notices a lost one.
		values, err := connection.queryWithTimeout("SELECT pgrekey.can_check_postmaster()")
		connection.lacksPostmasterCheck = err != nil || values[0] != "t"
		if err == nil && connection.lacksPostmasterCheck {
			r.server.needsRowAge.Store(true)
		}
	}
	r.openedCount.Add(1)
	r.server.lastDialedPool.Store(r)
	r.server.startHeartbeats()
	return connection, nil
}

// takeConnection returns an idle connection, or else the first that is released or opened.
func (r *rolePool) takeConnection(ctx context.Context, request *Request) (*Connection, error) {
	r.mutex.Lock()
	if len(r.idle) > 0 {
		defer r.mutex.Unlock()
		return r.popIdle(request), nil
	}
	waiter := connectionWaiter{
		delivered: make(chan delivery, 1), startTime: readClock(), hasPriority: request.IsInTransaction || request.IsHolder,
		slot: newSlot(request),
	}
	r.waiters = append(r.waiters, waiter)
	r.startDials()
	r.mutex.Unlock()
	select {
	case received := <-waiter.delivered:
		return received.connection, received.err
	case <-ctx.Done():
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.waiters, waiter); index >= 0 {
		r.waiters = slices.Delete(r.waiters, index, index+1)
		return nil, context.Cause(ctx)
	}
	received := <-waiter.delivered
	return received.connection, received.err
}

// startDials opens connections for the waiters. It requires mutex.
func (r *rolePool) startDials() {
	slotCount, _ := r.admission.countSlots(0)
	demand := dialDemand{
		waiterCount: len(r.waiters), usedCount: slotCount - len(r.waiters), openedCount: int(r.openedCount.Load()),
		sinceRelease: readClock() - r.growth.releaseTime, loginDelay: time.Duration(r.loginDelay.Load()),
	}
	for r.dialCount < demand.countDials() {
		r.dialCount++
		go r.openForWaiter()
	}
}

// runHandshake opens a connection for the waiters. It requires mutex, and releases it meanwhile.
func (r *rolePool) runHandshake(hasPriority bool) error {
	r.handshakeCount++
	r.mutex.Unlock()
	var connection *Connection
	err := recovery.Call(func() (err error) {
		connection, err = r.openWithCurrentKeys(hasPriority)
		return err
	})
	r.mutex.Lock()
	if r.handshakeCount--; err == nil {
		r.deliverNew(connection)
	}
	r.updateBudgetLimits()
	return err
}

// finishDial ends one of dialCount with the result of runHandshake. It requires mutex.
func (r *rolePool) finishDial(err error) {
	if r.dialCount--; err == nil {
		r.startDials()
	}
	for err != nil && len(r.waiters) > r.handshakeCount {
		r.deliverConnection(delivery{err: err})
	}
}

// deliverNew is deliver, but an idle new connection is used last, since its caches are cold. It requires mutex.
func (r *rolePool) deliverNew(connection *Connection) {
	r.slowStart.recordConnection(readClock())
	defer func() { r.growth.dialTime, r.growth.totalWait = readClock(), 0 }()
	if len(r.idle) == 0 {
		r.deliverConnection(delivery{connection: connection})
		return
	}
	connection.releaseTime = r.idle[0].releaseTime - 1
	r.idle = slices.Insert(r.idle, 0, connection)
}

// deliverConnection passes result to a waiter, or makes its connection idle. It requires mutex.
func (r *rolePool) deliverConnection(result delivery) {
	if result.err == nil {
		result.connection.releaseTime = readClock()
	}
	if len(r.waiters) == 0 {
		r.idle = append(r.idle, result.connection)
		return
	}
	index := 0
	if result.err == nil {
		index = r.selectWaiter()
	}
	r.growth.totalWait += readClock() - r.waiters[index].startTime
	r.waiters[index].delivered <- result
	r.waiters = slices.Delete(r.waiters, index, index+1)
}

// selectWaiter returns the index of the waiter that gets the next connection. It requires mutex.
// A waiter with priority will release other connections, and a heavy tenant can keep this one while a congested primary admits no other.
func (r *rolePool) selectWaiter() int {
	index := slices.IndexFunc(r.waiters, func(waiter connectionWaiter) bool { return waiter.hasPriority && !waiter.slot.isDedicated })
	if index < 0 && r.server.isCongested() {
		index = slices.IndexFunc(r.waiters, func(waiter connectionWaiter) bool {
			_, tenantCount := r.admission.countSlots(waiter.slot.tenant)
			return waiter.slot.tenant == 0 || tenantCount <= minTenantSlotCount
		})
	}
	return max(0, index)
}

// popIdle returns the most recently used connection among those that fit request best. It requires mutex.
func (r *rolePool) popIdle(request *Request) *Connection {
	selectedIndex, selectedRank := 0, math.MaxInt
	for index, connection := range slices.Backward(r.idle) {
		if rank := connection.rankConnection(request); rank < selectedRank {
			selectedIndex, selectedRank = index, rank
		}
		if selectedRank == 0 {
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
	r.growth.recordRelease(readClock())
	r.deliverConnection(delivery{connection: connection})
}

// Release returns the connection to its pool. An open transaction is rolled back
// in the background, and a connection with unread replies is closed.
func (c *Connection) Release() {
	if len(c.batch) > 0 {
		c.Interrupt() // The statement cache includes the unsent batch.
	}
	if c.needsSync && c.isReady() {
		c.sendLateSync()
	}
	if c.status == StatusIdle && !c.needsReset && !c.canStoreLogSize() && !c.canStoreReplicatedID() || c.isBusy || c.isClosed.Load() {
		c.returnToPool()
		return
	}
	go func() {
		if recovery.Run(c.owner.server.pool.options.Logger, "release of a connection", c.restoreSession) {
			c.Interrupt()
		}
		c.returnToPool()
	}()
}

func (c *Connection) restoreSession() {
	if c.status != StatusIdle {
		_, _ = c.queryWithTimeout("ROLLBACK") // After a failure, pushIdle closes the connection.
	}
	if c.needsReset {
		c.resetSession()
	}
	if c.canStoreLogSize() {
		c.storeLogSize()
	}
	if c.canStoreReplicatedID() {
		c.storeReplicatedID()
	}
}

func (c *Connection) returnToPool() {
	owner, released := c.owner, c.slot
	owner.pushIdle(c)
	owner.releaseSlot(released)
}

// closeExpired closes the connections that have been idle for idleTimeout, but keeps retainedCount.
func (r *rolePool) closeExpired(idleTimeout time.Duration, retainedCount int) {
	oldestReleaseTime := readClock() - idleTimeout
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
