package pool

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/sizing"
)

// A primary has one budget of connections for all routers and roles: its max_connections, or the CONNECTION LIMIT of the database,
// without the sessions of direct clients and the connections that are reserved for pgrekey. A role's CONNECTION LIMIT is a second budget.
// Each router counts the primary's sessions, so the budget needs no list of the routers, no controller and no agent.
// See journal/decisions/connection-budget.md.
//
//   - A new connection is closed at once if it exceeds the budget, unless it is the one for heartbeats.
//   - A role pool may use slotsPerFreeSlot connections for each that stays free, as a tenant may in admission.go.
//     Its dedicated connections may use dedicatedSlotsPerFreeSlot. A request that has only a slot loses it when a limit falls.
//   - On a congested primary, a role pool keeps few idle connections, and opens one only as dialgate.go describes.

const (
	// sessionCountSQL needs no privilege.
	sessionCountSQL = "SELECT server_limit, pg_catalog.current_setting('superuser_reserved_connections'), routed_count, internal_count, direct_count, " +
		"role_limit, role_count FROM pgrekey.count_sessions(), pgrekey.read_connection_limits()"
	// sessionCountInterval applies while the server is in recent use, and idleSessionCountInterval while the router has idle connections to it.
	sessionCountInterval     = 2 * time.Second
	idleSessionCountInterval = 3 * time.Second
	// maxSessionCountAge is the age from which a count limits nothing.
	maxSessionCountAge = 10 * time.Second
	// maxRefusingCountAge is the age from which a count prevents no dial. A router without a connection can recount only by dialing.
	maxRefusingCountAge = idleSessionCountInterval + time.Second

	// A primary is congested for congestionDuration after it had more sessions of routers than this, or than two full role pools.
	minCongestedSessionCount = 100
	congestionDuration       = 30 * time.Second
	// congestedIdleTimeout replaces Options.IdleTimeout on a congested primary, except for the last connection of a role pool.
	congestedIdleTimeout = 2 * time.Second

	// minBudgetLimit leaves a role pool one slot for a transaction, and one for a read.
	minBudgetLimit = 2
	// priorityDivisor selects the part of the reserved connections that a dial with priority may use.
	priorityDivisor = 4
	// dedicatedSlotsPerFreeSlot is below slotsPerFreeSlot, because such connections can stay in use for any time.
	dedicatedSlotsPerFreeSlot = 2
	// maxRoleReservedCount is what a further router needs of a role's limit: one connection, and one for heartbeats.
	maxRoleReservedCount = 2

	codeTooManyConnections = "53300"
	// refusalDuration is the time after that error for which the budget counts as used up.
	refusalDuration = 100 * time.Millisecond
)

var (
	errOverBudget  = errors.New("the connection budget is used up")
	errSlotRevoked = errors.New("the limit has fallen below the request's slot")
)

// roleCount is the number of sessions of a role with a CONNECTION LIMIT. Its fields are as in sessionCount.
type roleCount struct {
	maxCount, usedCount, localCount int
	readTime                        time.Duration
}

func (c *roleCount) countFreeConnections(hasPriority bool) int {
	if hasPriority {
		return c.maxCount - c.usedCount
	}
	return c.maxCount - c.usedCount - min(maxRoleReservedCount, c.maxCount/3)
}

// sessionCount is the number of a primary's sessions at one time.
type sessionCount struct {
	maxCount, superuserReservedCount int
	// internalCount has the sessions of pgrekey's controllers and agents.
	routedCount, internalCount, directCount int
	// localCount is the part of routedCount that belongs to this router.
	localCount int
	// readTime is a value of readClock.
	readTime time.Duration
}

func (c *sessionCount) countReservedConnections() int {
	return sizing.CountReservedConnections(c.maxCount - c.directCount)
}

// countFreeConnections returns the unused part of the budget, which is negative if the budget is exceeded.
// hasPriority is true for a connection without which the router cannot finish the work that holds other connections, or do any.
func (c *sessionCount) countFreeConnections(hasPriority bool) int {
	reservedCount := c.countReservedConnections()
	if hasPriority {
		reservedCount -= reservedCount / priorityDivisor
	}
	return c.maxCount - c.directCount - c.routedCount - max(reservedCount, c.internalCount+c.superuserReservedCount)
}

// readSessionCount returns nil if the server has not answered, or refuses the query to the connection's role.
func (c *Connection) readSessionCount() *sessionCount {
	if c.cannotCountSessions {
		return nil
	}
	server := c.owner.server
	values, err := c.queryWithTimeout(sessionCountSQL)
	if c.cannotCountSessions = err != nil; err != nil {
		return nil
	}
	count := &sessionCount{localCount: int(server.connectionCount.Load()), readTime: readClock()}
	role := &roleCount{localCount: int(c.owner.openCount.Load()), readTime: count.readTime}
	for index, field := range []*int{
		&count.maxCount, &count.superuserReservedCount, &count.routedCount, &count.internalCount, &count.directCount, &role.maxCount, &role.usedCount,
	} {
		*field, _ = strconv.Atoi(values[index]) // All are integers.
	}
	if role.maxCount < 0 {
		role = nil
	}
	c.owner.roleCount.Store(role)
	server.sessionCount.Store(count)
	fullPoolsCount := 2 * (server.pool.options.MaxConnectionCount + 2)
	if count.routedCount > max(minCongestedSessionCount, fullPoolsCount) || count.countFreeConnections(false) <= 0 {
		server.congestionEndTime.Store(int64(count.readTime + congestionDuration))
	}
	return count
}

// refreshSessionCount reads the count if it is older than maxAge.
func (c *Connection) refreshSessionCount(maxAge time.Duration) {
	if count := c.owner.server.sessionCount.Load(); count == nil || readClock()-count.readTime >= maxAge {
		c.readSessionCount()
	}
}

func (s *server) isCongested() bool { return int64(readClock()) < s.congestionEndTime.Load() }

// estimateFreeConnections is the lower countFreeConnections of the latest counts, after the router's own changes since then.
// It ignores a count that is older than maxAge, and returns math.MaxInt32 without any.
func (r *rolePool) estimateFreeConnections(hasPriority bool, maxAge time.Duration) int {
	freeCount := math.MaxInt32
	if count := r.server.sessionCount.Load(); count != nil && readClock()-count.readTime <= maxAge {
		freeCount = count.countFreeConnections(hasPriority) + count.localCount - int(r.server.connectionCount.Load())
	}
	if count := r.roleCount.Load(); count != nil && readClock()-count.readTime <= maxAge {
		freeCount = min(freeCount, count.countFreeConnections(hasPriority)+count.localCount-int(r.openCount.Load()))
	}
	return freeCount
}

func (r *rolePool) isBudgetUsedUp(hasPriority bool) bool {
	return int64(readClock()) < r.refusalEndTime.Load() || r.estimateFreeConnections(hasPriority, maxRefusingCountAge) <= 0
}

// hasBudgetPriority is hasPriority of countFreeConnections for the waiters. It requires mutex.
func (r *rolePool) hasBudgetPriority() bool {
	var waiting []slot
	for _, waiter := range r.waiters {
		if waiter.slot.isDedicated {
			continue
		} else if waiter.hasPriority {
			return true
		}
		waiting = append(waiting, waiter.slot)
	}
	return r.admission.needsFirstConnection(waiting)
}

// newBudgetError returns an error that wraps kind and errOverBudget.
func (r *rolePool) newBudgetError(kind error) error {
	count, role := r.server.sessionCount.Load(), r.roleCount.Load()
	switch {
	case role != nil && role.countFreeConnections(false) <= 0:
		return fmt.Errorf("%w: %w: role %q has %d sessions on shard %s; raise its CONNECTION LIMIT of %d",
			kind, errOverBudget, r.user, role.usedCount, r.server.shard, role.maxCount)
	case count == nil || int64(readClock()) < r.refusalEndTime.Load():
		return fmt.Errorf("%w: %w: shard %s refuses further connections of role %q; raise max_connections or the CONNECTION LIMIT",
			kind, errOverBudget, r.server.shard, r.user)
	}
	return fmt.Errorf("%w: %w: shard %s has %d sessions of routers and %d of direct clients, and %d of its %d connections "+
		"are reserved for pgrekey; raise max_connections or the database's CONNECTION LIMIT", kind, errOverBudget, r.server.shard,
		count.routedCount, count.directCount, count.countReservedConnections(), count.maxCount)
}

// dialWithinBudget is dialRegistered, but fails with errOverBudget instead of exceeding the budget.
func (r *rolePool) dialWithinBudget(hasPriority bool) (*Connection, error) {
	if r.isBudgetUsedUp(hasPriority) {
		return nil, r.newBudgetError(ErrUnavailable)
	}
	connection, err := r.dialRegistered(nil)
	if err != nil {
		return nil, err
	}
	count, role := connection.readSessionCount(), r.roleCount.Load()
	if count != nil && (count.countFreeConnections(hasPriority) < 0 || role != nil && role.countFreeConnections(hasPriority) < 0) {
		connection.close()
		return nil, r.newBudgetError(ErrUnavailable)
	}
	return connection, nil
}

// computeBudgetLimit returns the limit of an admission that has openCount connections while freeCount of the budget are free.
// It may use ratio connections for each that stays free.
func computeBudgetLimit(openCount, freeCount, ratio int) int {
	return max(minBudgetLimit, (openCount+freeCount)*ratio/(ratio+1))
}

// updateBudgetLimits follows each count, so that a burst cannot use up the budget with the slots of an earlier limit. It requires mutex.
func (r *rolePool) updateBudgetLimits() {
	dedicatedCount, _ := r.dedicatedAdmission.countSlots(0)
	for _, waiter := range r.waiters {
		if waiter.slot.isDedicated {
			dedicatedCount--
		}
	}
	freeCount := r.estimateFreeConnections(false, maxSessionCountAge)
	r.admission.setBudgetLimit(computeBudgetLimit(int(r.openCount.Load())-dedicatedCount, freeCount, slotsPerFreeSlot))
	r.dedicatedAdmission.setBudgetLimit(computeBudgetLimit(dedicatedCount+len(r.idle), freeCount, dedicatedSlotsPerFreeSlot))
	for index := len(r.waiters) - 1; index >= 0; index-- {
		waiter := r.waiters[index]
		if admission := r.selectAdmission(waiter.slot); admission.getBudgetLimit() < admission.maxLimit && admission.revokeSlot(waiter.slot) {
			waiter.delivered <- delivery{err: errSlotRevoked}
			r.waiters = slices.Delete(r.waiters, index, index+1)
		}
	}
}

// applyBudgets sets the limits of each role pool, and closes the idle connections that other routers need.
func (p *Pool) applyBudgets() {
	for _, rolePool := range p.copyRolePools() {
		rolePool.mutex.Lock()
		rolePool.updateBudgetLimits()
		rolePool.mutex.Unlock()
		if limit := rolePool.admission.getBudgetLimit(); limit < rolePool.admission.maxLimit {
			usedCount, _ := rolePool.admission.countSlots(0)
			rolePool.closeExpired(0, max(1, limit-usedCount))
		}
		if rolePool.estimateFreeConnections(false, maxSessionCountAge) <= 0 {
			rolePool.closeExpired(congestedIdleTimeout, 0)
		} else if role := rolePool.roleCount.Load(); rolePool.server.isCongested() || role != nil && 2*role.usedCount > role.maxCount {
			rolePool.closeExpired(congestedIdleTimeout, 1)
		}
	}
}

// GetConnectionLimit returns Options.MaxConnectionCount, or the lower limit that the primary's budget leaves to key.
func (p *Pool) GetConnectionLimit(key Key) int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if rolePool := p.rolePools[key]; rolePool != nil {
		return rolePool.admission.getBudgetLimit()
	}
	return p.options.MaxConnectionCount
}

func (a *admission) getBudgetLimit() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.budgetLimit
}

func (a *admission) setBudgetLimit(limit int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.budgetLimit = min(limit, a.maxLimit)
	a.setLimit(a.burstLimit)
}
