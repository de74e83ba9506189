package router

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// An UPDATE takes its snapshot and its row locks in one message. To pause between the two, it waits for an advisory
// lock that another connection holds. All sessions of a role share that connection, the gate of the shard.
// Only progress depends on a gate: if its connection is lost, the statements continue at once.

type gateKey struct{ shard, user string }

type turnGate struct {
	key gateKey
	// userCount is guarded by turnGates.mutex.
	userCount int

	mutex sync.Mutex
	// connection is nil before the first command and after a failure.
	connection *pool.Connection
}

// turnGates has the gates that are in use.
type turnGates struct {
	mutex sync.Mutex
	byKey map[gateKey]*turnGate
}

func (g *turnGates) acquireGate(key gateKey) *turnGate {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.byKey == nil {
		g.byKey = map[gateKey]*turnGate{}
	}
	if g.byKey[key] == nil {
		g.byKey[key] = &turnGate{key: key}
	}
	g.byKey[key].userCount++
	return g.byKey[key]
}

func (g *turnGates) releaseGate(gate *turnGate) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if gate.userCount--; gate.userCount > 0 {
		return
	}
	if delete(g.byKey, gate.key); gate.connection != nil {
		gate.connection.Release()
	}
}

// runCommand runs sql. Without a connection it calls connect, or does nothing if that is nil. A failure releases every lock of the gate.
func (g *turnGate) runCommand(sql string, connect func(shard string) (*pool.Connection, error)) (err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.connection == nil && connect != nil {
		g.connection, err = connect(g.key.shard)
	}
	if g.connection == nil {
		return classifyPoolError(err)
	}
	if _, err = g.connection.Query(sql); err != nil {
		g.connection.Interrupt()
		g.connection.Release()
		g.connection = nil
		return &transientError{cause: err}
	}
	return nil
}

// turnSet pauses one attempt on its shards.
type turnSet struct {
	shards *shardConnector
	key    int32
	// closed has the gates at which the statement still pauses, by shard.
	closed map[string]*turnGate
}

// closeTurns makes a statement that follows queueTurn pause on each of shards. The caller must call cancelTurns, also after an error.
func (c *shardConnector) closeTurns(shards []string) (*turnSet, error) {
	turns := &turnSet{shards: c, key: 1 + rand.Int32N(math.MaxInt32), closed: map[string]*turnGate{}}
	for _, shard := range shards {
		turns.closed[shard] = c.router.turnGates.acquireGate(gateKey{shard, c.user})
	}
	return turns, turns.runOnClosedGates(visibility.FormatTurnClose(turns.key), func(shard string) (*pool.Connection, error) {
		return c.router.pool.Acquire(c.request.ctx, pool.Request{Shard: shard, User: c.user, IsInTransaction: true, IsSingleton: true})
	})
}

func (t *turnSet) runOnClosedGates(sql string, connect func(shard string) (*pool.Connection, error)) error {
	gates := slices.Collect(maps.Values(t.closed))
	errs := make([]error, len(gates))
	var group sync.WaitGroup
	for index, gate := range gates {
		group.Go(func() { errs[index] = recovery.Call(func() error { return gate.runCommand(sql, connect) }) })
	}
	group.Wait()
	return cmp.Or(errs...)
}

// openTurn lets the statement continue on shard.
func (t *turnSet) openTurn(shard string) {
	_ = t.closed[shard].runCommand(visibility.FormatTurnOpen(t.key), nil) // A failure has the same effect.
	t.shards.router.turnGates.releaseGate(t.closed[shard])
	delete(t.closed, shard)
}

// cancelTurns fails the statement on the remaining shards. waitForReplies must return when it has ended there.
func (t *turnSet) cancelTurns(waitForReplies func()) {
	if len(t.closed) == 0 {
		return
	}
	// After a failure of either command the statement runs, and the caller undoes it.
	_ = t.runOnClosedGates(visibility.FormatTurnCancel(t.key), nil)
	waitForReplies()
	_ = t.runOnClosedGates(visibility.FormatTurnCancelEnd(t.key), nil)
	for _, gate := range t.closed {
		t.shards.router.turnGates.releaseGate(gate)
	}
	clear(t.closed)
}

// queueTurn precedes the statement of e if isBeforeStatement, and otherwise follows it.
func (p *participant) queueTurn(e *execution, isBeforeStatement bool) {
	switch {
	case e.order == nil || e.order.turns == nil:
	case isBeforeStatement:
		p.queueTextStep(visibility.SetTurnKeySQL, strconv.Itoa(int(e.order.turns.key)))
	default:
		p.queueTextStep(visibility.SetTurnKeySQL, "")
	}
}
