package router

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A batch is one implicit READ COMMITTED transaction on a pooled connection. Each read takes
// its snapshot after its request arrived and asserts the fence in it, as it would alone.

const (
	// batchTimeout is the longest that a read waits behind others, and that its cancellation is delayed.
	batchTimeout = 50 * time.Millisecond
	// abandonedBatchTimeout closes the connection. It is below deadlock_timeout, since the batch holds table locks.
	abandonedBatchTimeout = 500 * time.Millisecond
	serverTimeSQL         = "SELECT pg_catalog.clock_timestamp() OPERATOR(pg_catalog.-) pg_catalog.transaction_timestamp()"
	// batchTenant keeps blocked batches from taking every connection, which their reads need to run alone.
	batchTenant = math.MaxUint64
	// intervalBytes is the size of a binary interval, which starts with the microseconds.
	intervalBytes = 16
)

type batchMember struct {
	sender    *batchSender
	client    *clientConn
	execution *execution
	// hasDependencies is true if the read must run alone, and wait, unless the shard has no prepared transaction.
	hasDependencies bool
	// isOversized is true if the reply needs to be streamed.
	isOversized bool
	// checksRowAge is that of the target, which the batch may not read once it is abandoned.
	checksRowAge bool
	// isAnswered is true if the session's output ends with the valid reply.
	isAnswered bool
}

func (m batchMember) needsPreparedCheck() bool {
	return m.hasDependencies || m.execution.needsPreparedCheck()
}

type readBatch struct {
	queue *readQueue
	// shards is that of the first member. Only the fields that never change are used without mutex.
	shards     *shardConnector
	isSampled  bool
	delayTimer *time.Timer
	// isStarted requires the mutex of queue, as do members until readQueue.closeBatch.
	isStarted bool
	// finished is closed when the members may continue.
	finished chan struct{}

	// mutex lends the members' sessions to the batch, until isFinished.
	mutex      sync.Mutex
	members    []batchMember
	isFinished bool
	// connection is set while the batch holds it.
	connection *pool.Connection
	// isOverdue is true if the batch has timed out with a connection.
	isOverdue bool
	// awaitsPreparedCheck is true until the reply to the visibility.FindPreparedSQL that precedes all reads of the batch.
	awaitsPreparedCheck, hasPreparedTransaction bool
}

func newReadBatch(queue *readQueue, shards *shardConnector, delay time.Duration, isSampled bool) *readBatch {
	b := &readBatch{
		queue: queue, shards: shards, isSampled: isSampled, finished: make(chan struct{}),
		members: make([]batchMember, 0, maxBatchReadCount),
	}
	b.delayTimer = time.AfterFunc(delay, func() { queue.startDelayedBatch(b) })
	return b
}

// canJoinBatch reports whether the attempt is a point read that needs nothing from its connection but the reply.
func (e *execution) canJoinBatch(tx *transaction) bool {
	st := e.portal.statement
	if tx.Effective.NeedsOwnConnection(st.plan.GetEffects()) || e.timeSource != txn.TimeUnused {
		return false
	}
	return e.mode == txn.ModeAutocommit && e.rowLimit == 0 && e.copy == nil && !e.wasHeld && len(e.route.Targets) == 1 &&
		!e.route.CanMissMovingRow && !e.needsObjectAssertion(tx) &&
		e.computeRoute == nil && st.plan.IsPointRead() && !st.hasOversizedReply && !tx.KeepsSnapshot() && !e.portal.canReturnOIDs()
}

func (b *readBatch) run() {
	timeout := time.AfterFunc(batchTimeout, b.abandonReads)
	answeredCount := 0
	if recovery.Run(b.shards.router.Logger, "read batch", func() { answeredCount = b.exchangeMessages() }) {
		b.queue.closeBatch(b) // Each read runs alone, where a panic ends only its own session.
	}
	timeout.Stop()
	b.finishReads(answeredCount)
	b.queue.finishRoundTrip(len(b.members))
}

// finishReads lets the members continue, the first answeredCount of them with their replies. Only the first call counts.
func (b *readBatch) finishReads(answeredCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isFinished {
		return
	}
	for index := range answeredCount {
		b.members[index].isAnswered = !b.members[index].isOversized
	}
	b.isFinished = true
	close(b.finished)
}

// abandonReads leaves the connection some time, since a new one would add to the load that may have caused the timeout.
func (b *readBatch) abandonReads() {
	b.queue.closeBatch(b)
	b.finishReads(0)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.connection == nil {
		return
	}
	b.isOverdue = true
	b.queue.addOverdueBatches(1)
	time.AfterFunc(abandonedBatchTimeout, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.connection != nil {
			b.queue.pauseBatches()
			b.connection.Interrupt()
		}
	})
}

// exchangeMessages returns the number of leading members that have a reply from within the read lease.
func (b *readBatch) exchangeMessages() int {
	key := b.queue.readQueueKey
	connection, err := b.shards.router.pool.Acquire(b.shards.request.routerCtx, pool.Request{
		Shard: key.shard, User: key.user, SettingsSQL: key.settingsSQL, Tenant: batchTenant, IsShared: true,
	})
	b.queue.closeBatch(b)
	if err != nil {
		return 0
	}
	defer b.releaseConnection(connection, time.Now())
	p := &participant{shards: b.shards, connection: connection, shard: key.shard}
	if connection.GetKeysVersion() > key.keysVersion || p.loadOIDMap(false) != nil || !b.queueReads(p) || connection.Send() != nil {
		return 0
	}
	confirmAnswers := (*pool.Connection).ConfirmByRowAge
	for completedCount := 0; ; {
		message, err := connection.ReadMessage()
		switch {
		case err != nil:
			return 0
		case message.GetType() == pgwire.TypeReadyForQuery:
			if confirmAnswers(connection, b.shards.request.routerCtx) != nil {
				return 0
			}
			return completedCount
		case message.GetType() == pgwire.TypeErrorResponse:
			p.recordServerError(message)
			p.dropOutdatedStatements()
		case b.awaitsPreparedCheck:
			b.awaitsPreparedCheck = message.GetType() != pgwire.TypeCommandComplete
			b.hasPreparedTransaction = b.hasPreparedTransaction || message.GetType() == pgwire.TypeDataRow
		case completedCount < len(b.members):
			if b.relayMessage(p, &b.members[completedCount], message); message.GetType() == pgwire.TypeCommandComplete {
				if !b.members[completedCount].checksRowAge || !isSingleRowTag(message) {
					confirmAnswers = (*pool.Connection).ConfirmLease
				}
				completedCount++
			}
		case message.GetType() == pgwire.TypeDataRow:
			microseconds := binary.BigEndian.Uint64(message[len(message)-intervalBytes:])
			//nolint:gosec // Two's complement.
			b.queue.recordServerTime(max(0, time.Duration(microseconds)*time.Microsecond/time.Duration(len(b.members))))
		}
	}
}

func (b *readBatch) releaseConnection(connection *pool.Connection, acquireTime time.Time) {
	b.queue.recordRoundTripTime(time.Since(acquireTime))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isOverdue {
		b.queue.addOverdueBatches(-1)
	}
	b.connection = nil
	connection.Release()
}

// queueReads returns false if the batch has been abandoned.
func (b *readBatch) queueReads(p *participant) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isFinished {
		return false
	}
	b.connection = p.connection
	defer func() {
		for _, member := range b.members {
			member.sender.shardArguments.Reset() // A panic can leave values in them.
		}
	}()
	if b.awaitsPreparedCheck = slices.ContainsFunc(b.members, batchMember.needsPreparedCheck); b.awaitsPreparedCheck {
		p.queueCommand(visibility.FindPreparedSQL)
	}
	for index, member := range b.members {
		e := member.execution
		e.portal.cursorName, b.members[index].checksRowAge = "", e.route.Targets[0].ChecksRowAge
		member.sender.fenceArguments.encodeValues(e.shardMap.Epoch, &e.route.Targets[0].Destination)
		member.sender.queueStatement(e, p, &e.route.Targets[0])
	}
	if b.isSampled {
		p.queueStep(pool.Statement{SQL: serverTimeSQL}, &pgwire.Arguments{ResultFormats: []int16{pgwire.FormatBinary}})
	}
	return true
}

func (b *readBatch) relayMessage(p *participant, member *batchMember, message pgwire.Message) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch e := member.execution; {
	case b.isFinished:
	case len(member.client.output)-e.outputStart+len(message) > flushThresholdBytes:
		member.isOversized, e.portal.statement.hasOversizedReply = true, true
	default:
		if message.GetType() == pgwire.TypeRowDescription {
			p.oids.translateDescription(message, false)
		}
		member.client.output = append(member.client.output, message...)
	}
}
