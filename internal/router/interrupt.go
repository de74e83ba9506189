package router

import (
	"context"
	"crypto/subtle"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/shardmap"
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancelRequestCtx(errCanceled)
	for _, p := range s.participants {
		p.cancelBatch()
	}
}

// forgetCancellation keeps a CancelRequest from affecting a later request.
func (s *session) forgetCancellation() {
	if s.requestCtx.Err() != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.requestCtx, s.cancelRequestCtx = context.WithCancelCause(s.ctx)
	}
}

// cancelBatch requires session.mutex.
func (p *participant) cancelBatch() {
	if !p.isCancelable || p.cancellation != nil {
		return
	}
	started, connection := &cancellation{isBatchFinished: make(chan struct{}), isReturned: make(chan struct{})}, p.connection
	p.cancellation = started
	go func() {
		defer close(started.isReturned)
		if err := connection.CancelStatement(started.isBatchFinished); err != nil {
			p.session.router.Logger.Warn("cannot cancel a statement", "shard", p.shard, "error", err)
		}
	}()
}

// finishBatch returns once no cancel signal can reach a later batch.
func (p *participant) finishBatch() {
	p.isReading = false
	if !p.isCancelable {
		return
	}
	p.session.mutex.Lock()
	started := p.cancellation
	p.isCancelable, p.cancellation = false, nil
	p.session.mutex.Unlock()
	if started != nil {
		close(started.isBatchFinished)
		<-started.isReturned
	}
}

// recordLockRequest must precede a batch that can lock rangeIndex, or any range if it is shardmap.NoRange.
func (p *participant) recordLockRequest(rangeIndex int) {
	if slices.Contains(p.requestedRanges, rangeIndex) {
		return
	}
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
	if p.requestedRanges == nil {
		p.lockTime = time.Now()
	}
	p.requestedRanges = append(p.requestedRanges, rangeIndex)
}

func (p *participant) wasAborted() bool {
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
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
	switch cut = shardMap.Move.Cut; {
	case cut == nil || cut.Decision != shardmap.DecisionPending || cut.BlockedCount < shardmap.RouterRollbackBlockedCount:
		return nil, nil
	case cut.IsRollback:
		return cut, shardMap.Move.Target.ListShards(cut.Ranges)
	}
	return cut, shardMap.Current.Shards
}

func (s *session) abortBlockers(cut *shardmap.Cut, owners []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.participants {
		mayHoldCutRange := slices.ContainsFunc(p.requestedRanges, func(rangeIndex int) bool {
			return rangeIndex == shardmap.NoRange || slices.Contains(cut.Ranges, rangeIndex)
		})
		if !mayHoldCutRange || p.isCommitting || p.isAborted || time.Since(p.lockTime) < longTransactionAge || !slices.Contains(owners, p.shard) {
			continue
		}
		s.router.Logger.Warn("rolling back a transaction that blocks a cut", "user", s.user, "shard", p.shard, "cut", cut.ID, "age", time.Since(p.lockTime))
		p.isAborted = true
		if p.mode == modeAutocommit {
			// Closing the connection would leave the outcome unknown.
			p.cancelBatch()
		} else {
			p.connection.Interrupt()
		}
	}
}
