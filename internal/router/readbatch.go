package router

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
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
	session   *session
	execution *execution
	// isOversized is true if the reply needs to be streamed.
	isOversized bool
	// isAnswered is true if the session's output ends with the valid reply.
	isAnswered bool
}

type readBatch struct {
	queue *readQueue
	// firstSession is that of the first member. Only the fields that never change are used without mutex.
	firstSession *session
	isSampled    bool
	delayTimer   *time.Timer
	// finished is closed when the members may continue.
	finished chan struct{}

	// mutex lends the members' sessions to the batch, until isFinished.
	mutex      sync.Mutex
	members    []batchMember
	isFinished bool
	// connection is set while the batch holds it.
	connection *pool.Connection
}

func newReadBatch(queue *readQueue, firstSession *session, isSampled bool) *readBatch {
	b := &readBatch{queue: queue, firstSession: firstSession, isSampled: isSampled, finished: make(chan struct{}), members: make([]batchMember, 0, maxBatchReadCount)}
	b.delayTimer = time.AfterFunc(maxBatchDelay, func() { queue.startDelayedBatch(b) })
	return b
}

// canJoinBatch reports whether the attempt is a point read that needs nothing from its connection but the reply.
func (s *session) canJoinBatch(e *execution) bool {
	st := e.portal.statement
	return e.mode == modeAutocommit && e.rowLimit == 0 && e.copy == nil && !e.wasHeld && len(s.route.Targets) == 1 && !s.route.CanMissMovingRow &&
		e.computeRoute == nil && st.plan.IsPointRead() && !st.hasOversizedReply && !s.transaction.keepsSnapshot() && !e.portal.canReturnOIDs()
}

func (b *readBatch) run() {
	timeout := time.AfterFunc(batchTimeout, b.abandon)
	answeredCount := b.exchangeMessages()
	timeout.Stop()
	b.finish(answeredCount)
	b.queue.finishRoundTrip(len(b.members))
}

// finish lets the members continue, the first answeredCount of them with their replies. Only the first call counts.
func (b *readBatch) finish(answeredCount int) {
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

// abandon leaves the connection some time, since a new one would add to the load that may have caused the timeout.
func (b *readBatch) abandon() {
	b.queue.pauseBatches()
	b.finish(0)
	time.AfterFunc(abandonedBatchTimeout, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.connection != nil {
			b.connection.Interrupt()
		}
	})
}

// exchangeMessages returns the number of leading members that have a reply from within the read lease.
func (b *readBatch) exchangeMessages() int {
	s, key := b.firstSession, b.queue.readQueueKey
	connection, err := s.router.pool.Acquire(s.ctx, pool.Request{Shard: key.shard, User: key.user, SettingsSQL: key.settingsSQL, Tenant: batchTenant})
	if err != nil {
		return 0
	}
	defer func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.connection = nil
		connection.Release()
	}()
	p := &participant{session: s, connection: connection, shard: key.shard}
	if p.loadOIDMap(false) != nil || !b.queueReads(p) || connection.Send() != nil {
		return 0
	}
	for completedCount := 0; ; {
		message, err := connection.ReadMessage()
		switch {
		case err != nil:
			return 0
		case message.GetType() == pgwire.TypeReadyForQuery:
			if connection.ConfirmLease(s.ctx) != nil {
				return 0
			}
			return completedCount
		case completedCount < len(b.members):
			if b.relayMessage(p, &b.members[completedCount], message); message.GetType() == pgwire.TypeCommandComplete {
				completedCount++
			}
		case message.GetType() == pgwire.TypeDataRow:
			microseconds := binary.BigEndian.Uint64(message[len(message)-intervalBytes:])
			b.queue.recordServerTime(max(0, time.Duration(microseconds)*time.Microsecond/time.Duration(len(b.members)))) //nolint:gosec // Two's complement.
		}
	}
}

// queueReads returns false if the batch has been abandoned.
func (b *readBatch) queueReads(p *participant) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isFinished {
		return false
	}
	b.connection = p.connection
	for _, member := range b.members {
		s, e := member.session, member.execution
		e.portal.cursorName = ""
		s.fenceArguments.encode(e.shardMap.Epoch, &s.route.Targets[0].Destination)
		s.queueStatement(e, p, &s.route.Targets[0])
	}
	if b.isSampled {
		p.queueStep(pool.Statement{SQL: serverTimeSQL}, &pgwire.Arguments{ResultFormats: []int16{pgwire.FormatBinary}})
	}
	return true
}

func (b *readBatch) relayMessage(p *participant, member *batchMember, message pgwire.Message) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch s, e := member.session, member.execution; {
	case b.isFinished:
	case len(s.output)-e.outputStart+len(message) > flushThresholdBytes:
		member.isOversized, e.portal.statement.hasOversizedReply = true, true
	default:
		if message.GetType() == pgwire.TypeRowDescription {
			p.translateDescription(message, false)
		}
		s.output = append(s.output, message...)
	}
}
