package router

import (
	"context"
	"crypto/subtle"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// This file has everything that other goroutines do to a session: a client's
// CancelRequest, and the rollback of the transactions that block a cut.

const (
	// longTransactionAge is the age of a range lock from which its transaction counts as blocking a cut.
	longTransactionAge  = 250 * time.Millisecond
	blockerScanInterval = 20 * time.Millisecond
)

// cancellation is a running pool.Connection.CancelStatement.
type cancellation struct{ isBatchFinished, isReturned chan struct{} }

// cancelRequest interrupts the current request, unless it is committing or key is wrong.
func (s *session) cancelRequest(key []byte) {
	if subtle.ConstantTimeCompare(key, s.cancelKey[:]) != 1 {
		return
	}
	s.request.cancelWithCause(errCanceled)
}

func (r *requestControl) cancelWithCause(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancelCtx(cause)
	for _, p := range r.participants {
		p.cancelBatch()
	}
}

// requestControl lets other goroutines interrupt the running request of a session.
type requestControl struct {
	// routerCtx ends with the router.
	routerCtx context.Context
	// startTime is the router's clock at the first message of the request.
	startTime time.Duration
	// mayHaveCommitted is true from an attempt to commit a write until the next ReadyForQuery.
	mayHaveCommitted bool
	// dependencies has what the locks of the earlier requests oblige the next one to see.
	dependencies lockDependencies

	// mutex guards the remaining fields against other goroutines.
	mutex sync.Mutex
	// ctx ends with a CancelRequest. It is replaced before the next request.
	ctx       context.Context
	cancelCtx context.CancelCauseFunc
	// participants has every connection that the session holds.
	participants []*participant
}

// forgetCancellation keeps a CancelRequest from affecting a later request.
func (r *requestControl) forgetCancellation() {
	if r.ctx.Err() != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.ctx, r.cancelCtx = context.WithCancelCause(r.routerCtx)
	}
}

// cancelBatch requires requestControl.mutex.
func (p *participant) cancelBatch() {
	if !p.isCancelable || p.cancellation != nil {
		return
	}
	started, connection := &cancellation{isBatchFinished: make(chan struct{}), isReturned: make(chan struct{})}, p.connection
	p.cancellation = started
	go func() {
		defer close(started.isReturned)
		if err := recovery.Call(func() error { return connection.CancelStatement(started.isBatchFinished) }); err != nil {
			p.shards.router.Logger.Warn("cannot cancel a statement", "shard", p.shard, "error", err)
		}
	}()
}

// finishBatch returns once no cancel signal can reach a later batch.
func (p *participant) finishBatch() (wasCanceled bool) {
	p.isReading = false
	p.connection.SetAdmitter(nil)
	p.replyMemory.Release()
	if !p.isCancelable {
		return false
	}
	p.shards.request.mutex.Lock()
	started := p.cancellation
	p.isCancelable, p.cancellation = false, nil
	p.shards.request.mutex.Unlock()
	if started != nil {
		close(started.isBatchFinished)
		<-started.isReturned
	}
	return started != nil
}

// recordLockRequest must precede a batch that can lock rangeIndex, or any range if it is shardmap.NoRange.
func (p *participant) recordLockRequest(rangeIndex int) {
	if slices.Contains(p.requestedRanges, rangeIndex) {
		return
	}
	p.shards.request.mutex.Lock()
	defer p.shards.request.mutex.Unlock()
	if p.requestedRanges == nil {
		p.lockTime = time.Now()
	}
	p.requestedRanges = append(p.requestedRanges, rangeIndex)
}

func (p *participant) wasAborted() bool {
	p.shards.request.mutex.Lock()
	defer p.shards.request.mutex.Unlock()
	return p.isAborted
}

// runBlockerRollback rolls back long transactions for as long as a repeatedly blocked cut is pending.
func (r *router) runBlockerRollback(ctx context.Context) {
	for ctx.Err() == nil {
		state, replaced := r.View.WatchState()
		var nextScan <-chan time.Time
		if cut, owners := findBlockedCut(state.Map); cut != nil {
			for _, s := range r.listSessions() {
				s.abortBlockers(cut, owners)
			}
			nextScan = time.After(blockerScanInterval)
		}
		select {
		case <-replaced:
		case <-nextScan:
		case <-ctx.Done():
		}
	}
}

// findBlockedCut returns the cut that routers must unblock and the shards that it freezes, or nil.
func findBlockedCut(shardMap *shardmap.Map) (cut *shardmap.Cut, owners []string) {
	if shardMap == nil || shardMap.Move == nil {
		return nil, nil
	}
	cut = shardMap.Move.Cut
	if cut == nil || cut.Decision != shardmap.DecisionPending || cut.BlockedCount < shardmap.RouterRollbackBlockedCount {
		return nil, nil
	}
	owners, _ = shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
	return cut, owners
}

func (s *session) abortBlockers(cut *shardmap.Cut, owners []string) {
	s.request.mutex.Lock()
	defer s.request.mutex.Unlock()
	for _, p := range s.request.participants {
		if !p.blocksCut(cut.Ranges, time.Now()) || !slices.Contains(owners, p.shard) {
			continue
		}
		s.router.Logger.Warn("rolling back a transaction that blocks a cut", "user", s.shards.user, "shard", p.shard, "cut", cut.ID,
			"age", time.Since(p.lockTime))
		p.isAborted = true
		if p.mode == txn.ModeAutocommit {
			// Closing the connection would leave the outcome unknown.
			p.cancelBatch()
		} else {
			p.connection.Interrupt()
		}
	}
}

// addParticipant makes p visible to a CancelRequest and to a blocked cut, until its release.
func (r *requestControl) addParticipant(p *participant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.participants = append(r.participants, p)
}

func (r *requestControl) hasParticipants() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.participants) > 0
}

// markCommitting keeps a cut from rolling back participants, and reports whether one has already done so.
func (r *requestControl) markCommitting(participants []*participant) (isAborted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range participants {
		p.isCommitting, isAborted = true, isAborted || p.isAborted
	}
	return isAborted
}
