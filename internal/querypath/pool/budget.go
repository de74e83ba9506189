package pool

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/sizing"
)

// A primary has one budget of connections for all routers and roles: its max_connections without the sessions of direct clients
// and the connections that are reserved for pgrekey.
// Each router counts the primary's sessions, so the budget needs no list of the routers, no controller and no agent.
// See journal/decisions/connection-budget.md.
//
//   - A new connection is closed at once if it exceeds the budget, unless it is the one for heartbeats.
//   - A role pool may use slotsPerFreeSlot connections for each that stays free, as a tenant may in admission.go.
//   - On a congested primary, a role pool keeps few idle connections, and opens one only as dialgate.go describes.

const (
	// sessionCountSQL needs no privilege.
	sessionCountSQL = "SELECT pg_catalog.current_setting('max_connections'), pg_catalog.current_setting('superuser_reserved_connections'), " +
		"routed_count, internal_count, direct_count FROM pgrekey.count_sessions()"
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
)

var errOverBudget = errors.New("the connection budget is used up")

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
	for index, field := range []*int{&count.maxCount, &count.superuserReservedCount, &count.routedCount, &count.internalCount, &count.directCount} {
		*field, _ = strconv.Atoi(values[index]) // All five are integers.
	}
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

// estimateFreeConnections is countFreeConnections for the latest count, after the router's own changes since then.
// isKnown is false if that count is older than maxAge.
func (s *server) estimateFreeConnections(hasPriority bool, maxAge time.Duration) (freeCount int, isKnown bool) {
	count := s.sessionCount.Load()
	if count == nil || readClock()-count.readTime > maxAge {
		return 0, false
	}
	return count.countFreeConnections(hasPriority) + count.localCount - int(s.connectionCount.Load()), true
}

func (s *server) isBudgetUsedUp(hasPriority bool) bool {
	freeCount, isKnown := s.estimateFreeConnections(hasPriority, maxRefusingCountAge)
	return isKnown && freeCount <= 0
}

// newBudgetError returns an error that wraps kind and errOverBudget.
func (s *server) newBudgetError(kind error) error {
	count := s.sessionCount.Load()
	return fmt.Errorf("%w: %w: shard %s has %d sessions of routers and %d of direct clients, and %d of its max_connections of %d "+
		"are reserved for pgrekey; raise max_connections", kind, errOverBudget, s.shard, count.routedCount, count.directCount,
		count.countReservedConnections(), count.maxCount)
}

// dialWithinBudget is dialRegistered, but fails with errOverBudget instead of exceeding the budget.
func (r *rolePool) dialWithinBudget(hasPriority bool) (*Connection, error) {
	if r.server.isBudgetUsedUp(hasPriority) {
		return nil, r.server.newBudgetError(ErrUnavailable)
	}
	connection, err := r.dialRegistered()
	if err != nil {
		return nil, err
	}
	if count := connection.readSessionCount(); count != nil && count.countFreeConnections(hasPriority) < 0 {
		connection.close()
		return nil, r.server.newBudgetError(ErrUnavailable)
	}
	return connection, nil
}

// computeBudgetLimit returns the limit of a role pool that has openCount connections while freeCount of the budget are free.
func computeBudgetLimit(openCount, freeCount int) int {
	return max(minBudgetLimit, (openCount+freeCount)*slotsPerFreeSlot/(slotsPerFreeSlot+1))
}

// applyBudgets sets the limit of each role pool, and closes the idle connections that other routers need.
func (p *Pool) applyBudgets() {
	for _, rolePool := range p.copyRolePools() {
		limit := rolePool.admission.maxLimit
		freeCount, isKnown := rolePool.server.estimateFreeConnections(false, maxSessionCountAge)
		if isKnown {
			limit = min(limit, computeBudgetLimit(int(rolePool.openCount.Load()), freeCount))
		}
		rolePool.admission.setBudgetLimit(limit)
		if limit < rolePool.admission.maxLimit {
			usedCount, _ := rolePool.admission.countSlots(0)
			rolePool.closeExpired(0, max(0, limit-usedCount))
		}
		if isKnown && freeCount <= 0 {
			rolePool.closeExpired(congestedIdleTimeout, 0)
		} else if rolePool.server.isCongested() {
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
	a.budgetLimit = limit
	a.setLimit(a.burstLimit)
}
