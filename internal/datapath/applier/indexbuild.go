package applier

import (
	"context"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	// extraBuildCount is the number of further sessions that build indexes once the builds have lasted for extraBuildDelay.
	extraBuildCount = 3
	extraBuildDelay = 100 * time.Millisecond
	// A constraint locks its table exclusively. A further session returns a statement that would wait to the queue.
	extraBuildSettings = "SET lock_timeout = '20ms'"
)

// indexRound runs the index statements in the schemaBuilder's session, and in further sessions beside it.
type indexRound struct {
	*schemaBuilder
	// queue has the statements that no session is running, and capacity for all.
	queue chan pendingStatement
	// mainFinished is closed when the schemaBuilder's session has failed, or has found queue empty.
	mainFinished chan struct{}
	// extraErrors has the error that has stopped each further session.
	extraErrors [extraBuildCount]error
}

// buildIndexes runs the first of pending and, unless isSerial, the other index statements.
func (b *schemaBuilder) buildIndexes(ctx context.Context, pending []pendingStatement) error {
	round := &indexRound{schemaBuilder: b, queue: make(chan pendingStatement, len(pending)), mainFinished: make(chan struct{})}
	// The last index statement is ANALYZE, which must see the others.
	for index := 1; !b.isSerial && index+1 < len(pending) && pending[index+1].IsIndex; index++ {
		round.queue <- pending[index]
	}
	sessionCount := min(len(round.queue), extraBuildCount)
	var extraBuilds sync.WaitGroup
	for sessionIndex := range sessionCount {
		extraBuilds.Go(func() { round.extraErrors[sessionIndex] = round.runExtraSession(ctx) })
	}
	var err error
	for statement, exists := pending[0], true; exists; statement, exists = round.takeStatement() {
		if err = b.commitStatement(ctx, b.session, statement); err != nil {
			break
		}
	}
	close(round.mainFinished)
	extraBuilds.Wait()
	if sessionCount == 0 && isSizeLimitError(err) {
		if hasParked, parkErr := b.parkLargeRows(ctx, pending[0]); hasParked || parkErr != nil {
			return parkErr
		}
	}
	for _, buildErr := range append(round.extraErrors[:], err) {
		if err := b.handleBuildError(ctx, buildErr, sessionCount > 0); err != nil {
			return err
		}
	}
	return nil
}

func (r *indexRound) takeStatement() (statement pendingStatement, exists bool) {
	select {
	case statement = <-r.queue:
		return statement, true
	default:
		return statement, false
	}
}

// handleBuildError returns nil if the statement, which is still pending, should be repeated.
func (b *schemaBuilder) handleBuildError(ctx context.Context, buildErr error, isConcurrent bool) error {
	if isConflict(buildErr) {
		if hasParked, err := b.parkBlockingRows(ctx, buildErr); hasParked || err != nil {
			return err
		}
	}
	if buildErr == nil || !isConcurrent || ctx.Err() != nil {
		return buildErr
	}
	b.Logger.Warn("building one index at a time", "error", buildErr)
	b.isSerial = true
	return nil
}

func (r *indexRound) runExtraSession(ctx context.Context) error {
	select {
	case <-time.After(extraBuildDelay):
	case <-r.mainFinished:
		return nil
	}
	s, err := r.openAdminSession(ctx)
	if err != nil {
		return err
	}
	defer closeSessions(ctx, s)
	if _, err := s.conn.Exec(ctx, extraBuildSettings); err != nil {
		return err
	}
	for statement, exists := r.takeStatement(); exists; statement, exists = r.takeStatement() {
		if err := r.commitStatement(ctx, s, statement); err == nil {
			continue
		} else if !isLockFailure(err) {
			return err
		}
		r.queue <- statement
		if err := timeutil.Sleep(ctx, extraBuildDelay); err != nil {
			return err
		}
	}
	return nil
}
