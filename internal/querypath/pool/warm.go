package pool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// A cut sends traffic to shards that had none. During a move, each shard of both layouts therefore
// keeps the connections that its share of the traffic needs. See journal/decisions/warm-connections.md.

const (
	// A shard keeps minWarmConnectionCount, plus burstFactor times its mean number of connections in use.
	minWarmConnectionCount = 3
	maxWarmConnectionCount = 16
	burstFactor            = 3
	// usageSampleWeight is the weight of the newest sample in that mean.
	usageSampleWeight = 0.25
	// warmDialConcurrency limits the load that opening them puts on the servers.
	warmDialConcurrency = 2
	// minDialInterval is below maintenanceInterval, so that it skips only the calls for changes of the view.
	minDialInterval = maintenanceInterval / 2
	// maxWarmUpStepCount limits how long a connection is unavailable to requests.
	maxWarmUpStepCount = 4
	// warmUpBeginSQL prevents writes, and keeps the warm-up from queueing behind DDL.
	warmUpBeginSQL = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SET LOCAL lock_timeout = 10"
)

// WarmUpStep fills a backend's caches with one statement.
type WarmUpStep struct {
	Statement Statement
	Arguments *pgwire.Arguments
	// BindCount is the number of times that the server plans the statement.
	BindCount int
	// IsExecuted also runs it, in a read-only transaction that is rolled back.
	IsExecuted bool
}

// listWarmShards returns the shards that a cut can soon send requests to.
func listWarmShards(state *shardmap.State) []string {
	if state.Map == nil || !state.Map.Move.IsFencedByRange() {
		return nil
	}
	return slices.Concat(state.Map.Move.Target.Shards, state.Map.ListSources())
}

func isWarm(state *shardmap.State, shard string) bool {
	return slices.Contains(listWarmShards(state), shard)
}

// resizer has the state of one goroutine that sizes the role pools.
type resizer struct {
	pool *Pool
	// meanUsedCounts has, by role, the mean number of connections in use on all shards.
	meanUsedCounts map[string]float64
	// nextDialTime is a value of readClock.
	nextDialTime time.Duration
}

// resizeRolePools closes idle connections, and opens those that a cut will need for the roles in use.
func (z *resizer) resizeRolePools() {
	state := z.pool.options.View.GetState()
	warmShards := listWarmShards(state)
	usedCounts := z.pool.closeExpired(warmShards)
	switch {
	case warmShards == nil:
	case state.Map.Move.Cut != nil:
		// A cut inflates the usage, and must not compete with handshakes. The first answer after it needs a lease.
		z.pool.renewLeases()
	case readClock() >= z.nextDialTime:
		z.nextDialTime = readClock() + minDialInterval
		for user, usedCount := range usedCounts {
			z.meanUsedCounts[user] += usageSampleWeight * (float64(usedCount) - z.meanUsedCounts[user])
			z.growRolePools(state.Map, user, warmShards)
		}
	}
}

// growRolePools opens at most one connection to each of shards, which spreads the handshakes over time.
func (z *resizer) growRolePools(shardMap *shardmap.Map, user string, shards []string) {
	var group errgroup.Group
	group.SetLimit(warmDialConcurrency)
	for _, shard := range shards {
		rolePool, err := z.pool.findRolePool(Key{shard: shard, user: user})
		if err != nil {
			continue
		}
		warmCount := computeWarmCount(shardMap.Move, z.meanUsedCounts[user], len(shardMap.FindLayout(shard).Shards))
		if rolePool.server.isCongested() {
			warmCount = 1
		}
		rolePool.warmCount.Store(int64(warmCount))
		if connectionCount := rolePool.countConnections(); connectionCount < warmCount &&
			(connectionCount < minWarmConnectionCount || rolePool.allowsWarmDial()) {
			group.Go(func() error { rolePool.openIdleConnections(connectionCount + 1); return nil })
		}
	}
	_ = group.Wait() // No function returns an error.
}

// computeWarmCount returns the number of connections to keep on each of shardCount shards, for a role that uses meanUsedCount on all.
// A cut of all ranges releases every held request at once, and each fan-out among them takes a connection on every shard.
func computeWarmCount(move *shardmap.Move, meanUsedCount float64, shardCount int) int {
	if !move.NeedsSingleCut() {
		meanUsedCount /= float64(shardCount)
	}
	return min(minWarmConnectionCount+int(math.Round(burstFactor*meanUsedCount)), maxWarmConnectionCount)
}

// closeExpired returns the number of connections in use for each role that still has a connection.
func (p *Pool) closeExpired(warmShards []string) (usedCounts map[string]int) {
	usedCounts = map[string]int{}
	for key, rolePool := range p.copyRolePools() {
		if !slices.Contains(warmShards, key.shard) {
			rolePool.warmCount.Store(0)
		}
		rolePool.closeExpired(p.options.IdleTimeout, int(rolePool.warmCount.Load()))
		if rolePool.countConnections() > 0 {
			usedCount, _ := rolePool.admission.countSlots(0)
			usedCounts[key.user] += usedCount
		}
	}
	return usedCounts
}

// renewLeases starts the heartbeats of every idle server.
func (p *Pool) renewLeases() {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, server := range p.servers {
		server.recordUse(readClock())
	}
}

// openIdleConnections opens connections until the pool has minCount.
func (r *rolePool) openIdleConnections(minCount int) {
	if r.isOpening.Swap(true) {
		return
	}
	defer r.isOpening.Store(false)
	for r.countConnections() < min(minCount, r.admission.maxLimit) && r.server.checkAdmission(Request{}) == nil &&
		r.takeWarmUpSlot() {
		r.server.recordUse(readClock())
		connection, err := r.openConnection(false)
		if err == nil {
			r.mutex.Lock()
			r.deliverNew(connection)
			r.mutex.Unlock()
		}
		if r.admission.releaseSlot(slot{}); err != nil {
			return
		}
	}
}

// WarmUp runs steps once on each idle connection that the shard and role of request keep for a cut, under request.SettingsSQL.
// It skips the statements that a connection has prepared. A failure only leaves caches cold.
// One call does the work of at most minWarmConnectionCount connections, so that every shard has some before any has all.
func (p *Pool) WarmUp(request Request, steps []WarmUpStep) {
	r, err := p.findRolePool(Key{shard: request.Shard, user: request.User})
	batchCount := minWarmConnectionCount * (len(steps)/maxWarmUpStepCount + 1)
	for ; err == nil && batchCount > 0 && r.server.checkAdmission(request) == nil && r.takeWarmUpSlot(); batchCount-- {
		connection, pendingSteps := r.takeColdConnection(steps)
		if connection != nil {
			if err = connection.applySettings(request.SettingsSQL); err == nil {
				err = connection.runWarmUpSteps(pendingSteps)
			}
			r.restoreIdle(connection)
		}
		if r.admission.releaseSlot(slot{}); connection == nil {
			return
		}
	}
}

// takeColdConnection returns the most recently used connection that lacks some of steps, and those steps. It leaves one connection idle.
func (r *rolePool) takeColdConnection(steps []WarmUpStep) (connection *Connection, pendingSteps []WarmUpStep) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := len(r.idle) - 1; len(r.idle) > 1 && index >= max(0, len(r.idle)-int(r.warmCount.Load())); index-- {
		if connection = r.idle[index]; len(connection.warmedStatements) > 4*maxCachedStatementCount {
			clear(connection.warmedStatements)
		}
		for _, step := range steps {
			if len(pendingSteps) < maxWarmUpStepCount && !connection.warmedStatements[step.Statement] &&
				!connection.statementNames.Contains(step.Statement) {
				connection.warmedStatements[step.Statement], pendingSteps = true, append(pendingSteps, step)
			}
		}
		if pendingSteps != nil {
			r.idle = slices.Delete(r.idle, index, index+1)
			return connection, pendingSteps
		}
	}
	return nil, nil
}

// restoreIdle is pushIdle, but keeps the connection's releaseTime and so its order.
func (r *rolePool) restoreIdle(connection *Connection) {
	r.mutex.Lock()
	if len(r.waiters) > 0 || !connection.isReady() {
		r.mutex.Unlock()
		r.pushIdle(connection)
		return
	}
	defer r.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(r.idle, connection, func(first, second *Connection) int {
		return cmp.Compare(first.releaseTime, second.releaseTime)
	})
	r.idle = slices.Insert(r.idle, index, connection)
}

// runWarmUpSteps gives each step its own transaction, so that it holds the table locks of only one statement.
func (c *Connection) runWarmUpSteps(steps []WarmUpStep) error {
	for _, step := range steps {
		if _, err := c.queryWithTimeout(warmUpBeginSQL); err != nil {
			return err
		}
		for range step.BindCount {
			c.QueueBind("", step.Statement, step.Arguments)
		}
		if step.IsExecuted {
			c.QueueExecute("", 0)
		}
		if err := c.sendAndDiscardReplies(); err != nil {
			return err
		}
		if _, err := c.queryWithTimeout("ROLLBACK"); err != nil {
			return err
		}
	}
	return nil
}

func (c *Connection) sendAndDiscardReplies() error {
	defer time.AfterFunc(internalQueryTimeout, c.Interrupt).Stop()
	err := c.Send()
	for err == nil && c.isBusy {
		_, err = c.ReadMessage()
	}
	return err
}

func (r *rolePool) takeWarmUpSlot() (isTaken bool) {
	_, err := r.takeSlot(r.server.ctx, &Request{})
	return err == nil
}
