package router

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// shardConnector gives a session its participants, and holds its requests while no shard accepts them.
type shardConnector struct {
	router      *router
	request     *requestControl
	transaction *transaction
	listener    sessionListener

	memory         *sessionMemory
	user           string
	login          pool.Login
	customSettings customSettings
	// holdStartTime is the requestControl.startTime of the request that took the first of the present connections.
	holdStartTime time.Duration
	// stepCount is pool.Request.StepCount.
	stepCount int
	// preferredShard answers the statements that any shard can answer, or is empty.
	preferredShard string
	// isRetrying is true while runWithRetry repeats an attempt.
	isRetrying bool
	// advisoryLockShard is the shard of advisoryLocks.lockHolder, or empty.
	advisoryLockShard string
	// mirrorKeys has a key for each of the session's advisory locks; see advisorymirror.go.
	mirrorKeys     []string
	referenceCheck referenceCheck
	// onResultTypeChange is called when a shard reports that the result type of the running statement has changed.
	onResultTypeChange func()
}

// getParticipant returns the pinned participant if it is on shard, or else acquires one for st in mode.
func (c *shardConnector) getParticipant(shard string, st *statement, mode txn.Mode, mayHoldLocks bool) (*participant, error) {
	tx := c.transaction
	c.stepCount++
	if pinned := tx.FindPinned(shard); pinned != nil {
		return pinned, c.customSettings.checkPinned(pinned, st.plan)
	}
	settings := tx.Effective
	if mode == txn.ModeJoin {
		settings = c.transaction.Initial
	}
	request := pool.Request{Shard: shard, SettingsSQL: settings.SettingsSQL, MayHoldLocks: mayHoldLocks, Tenant: st.tenant}
	request.CustomSettings = c.customSettings.buildRequest(st.plan, mode == txn.ModeJoin)
	connection, err := c.acquireConnection(request)
	if err != nil {
		return nil, err
	}
	p := &participant{shards: c, connection: connection, shard: shard, mode: mode}
	if err := p.loadOIDMap(st.plan.UsesCatalog); err != nil {
		connection.Release()
		return nil, err
	}
	c.request.addParticipant(p)
	return p, nil
}

// acquireAllTargets fills e.unusedParticipants, in the order of shard names, so that two statements cannot wait for each other's connections.
func (c *shardConnector) acquireAllTargets(e *execution, shards []string) error {
	if e.unusedParticipants == nil {
		e.unusedParticipants = make(map[string]*participant, len(shards))
	}
	for _, shard := range slices.Sorted(slices.Values(shards)) {
		p, err := c.acquireTarget(e, shard)
		if err != nil {
			return err
		}
		e.unusedParticipants[shard] = p
	}
	return nil
}

func (c *shardConnector) acquireTarget(e *execution, shard string) (*participant, error) {
	if p := e.unusedParticipants[shard]; p != nil {
		delete(e.unusedParticipants, shard)
		return p, nil
	}
	if e.holdsReferenceLock { // Any transaction can be waiting for this one, however long it is.
		c.stepCount = max(c.stepCount, math.MaxInt32)
	}
	return c.getParticipant(shard, e.portal.statement, e.mode, e.takesLock || e.mode == txn.ModeJoin || e.mode == txn.ModeCursor)
}

// acquireOutsideTransaction returns a participant for a short internal query. The caller releases it.
func (c *shardConnector) acquireOutsideTransaction(shard string) (*participant, error) {
	connection, err := c.acquireConnection(pool.Request{
		Shard: shard, SettingsSQL: c.transaction.Initial.SettingsSQL, IsInTransaction: len(c.request.participants) > 0,
	})
	return &participant{shards: c, connection: connection, shard: shard}, err
}

// acquireConnection completes request with the session's role and state. A switchover waits for
// the connections in use, so it must admit the requests that their session needs to release them.
func (c *shardConnector) acquireConnection(request pool.Request) (*pool.Connection, error) {
	request.User, request.Login = c.user, &c.login
	if request.CustomSettings == nil {
		request.CustomSettings = c.customSettings.getRequest(nil)
	}
	request.IsInTransaction = request.IsInTransaction || c.transaction.Pinned != nil || c.advisoryLockShard == request.Shard
	c.describeHeldResources(&request)
	connection, err := c.router.pool.Acquire(c.request.ctx, request)
	if err != nil {
		return nil, classifyPoolError(err)
	}
	return connection, nil
}

// describeHeldResources tells the pool whether other sessions can be waiting for this one while request is queued.
func (c *shardConnector) describeHeldResources(request *pool.Request) {
	held, lockHolderCount := c.request.participants, 0
	if c.advisoryLockShard != "" {
		lockHolderCount = 1
	}
	if len(held) <= lockHolderCount { // An advisory lock can be as old as its session.
		c.holdStartTime, c.stepCount = c.request.startTime, 0
	}
	request.IsHolder = lockHolderCount > 0 ||
		slices.ContainsFunc(held, func(p *participant) bool { return request.IsDedicated || p.shard >= request.Shard })
	if !request.IsHolder && c.memory.account.GetAcquiredBytes() > 0 {
		request.BecameHolder = c.memory.account.Budget.WatchPriorityWaiters()
	}
	if request.IsHolder || request.IsInTransaction || request.BecameHolder != nil {
		request.HeldDuration, request.StepCount = c.router.readClock()-c.holdStartTime, c.stepCount
	}
}

// joinShard opens the transaction on shard and pins that connection.
func (c *shardConnector) joinShard(shard string) (*participant, error) {
	tx := c.transaction
	p, err := c.getParticipant(shard, &statement{plan: &sqlroute.Plan{}}, txn.ModeJoin, true)
	if err != nil {
		return nil, err
	}
	p.beginBatch()
	tx.queueReplay(p)
	p.sendBatch()
	p.drainBatch()
	if err := p.getResult(); err != nil {
		p.releaseConnection()
		return nil, err
	}
	tx.Pinned = append(tx.Pinned, p)
	return p, nil
}

// selectAnyShard returns a shard that has the schema. The choice is stable until a request
// is held or the shard stops answering, which must not delay the statements of other shards.
func (c *shardConnector) selectAnyShard(shardMap *shardmap.Map) string {
	if pinned := c.transaction.Pinned; pinned != nil {
		return pinned[0].shard
	}
	if layout := shardMap.GetServingLayout(); !layout.HasShard(c.preferredShard) || c.router.pool.IsUnresponsive(c.preferredShard) {
		candidates := slices.DeleteFunc(slices.Clone(layout.Shards), c.router.pool.IsUnresponsive)
		if len(candidates) == 0 || c.isRetrying {
			candidates = append(candidates, slices.DeleteFunc(slices.Clone(shardMap.ListFallbackShards()), c.router.pool.IsUnresponsive)...)
		}
		if len(candidates) == 0 {
			candidates = layout.Shards
		}
		c.preferredShard = candidates[rand.IntN(len(candidates))]
	}
	return c.preferredShard
}
