package target

import (
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// Every source opens its stream, begins a generation and finishes its copy at about the same time. A quorum commit for
// each would make a move's start quadratic in the shard count, so the commits are spaced out, and shared by all waiting sources.
const (
	controlIntervalPerSource = 4 * time.Millisecond
	maxControlInterval       = 250 * time.Millisecond
)

// errGenerationChanged makes the reader repeat its request.
var errGenerationChanged = errors.New("another generation began while the request waited")

// streamChange runs inside a transaction of the tail session. It either refuses its request before it has written or queued
// anything, or returns a function that updates the mirror after the commit. That function may be nil.
type streamChange func(batch *pgx.Batch) (finish func() error, err error)

// controlQueue has the requests that wait for changeStream's next commit.
type controlQueue struct {
	// commitMutex guards commitTime and the results of the calls. It is acquired after loadMutex and before writeMutex.
	commitMutex sync.Mutex
	commitTime  time.Time

	mutex sync.Mutex
	calls []*controlCall
}

type controlCall struct {
	source  string
	prepare streamChange
	isDone  bool
	state   *shufflepb.StreamState
	err     error
}

// takeCalls removes the oldest call of each source, because a call is checked against the committed state of its stream.
func (q *controlQueue) takeCalls() (taken []*controlCall) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting, isTaken := q.calls, map[string]bool{}
	q.calls = nil
	for _, next := range waiting {
		if isTaken[next.source] {
			q.calls = append(q.calls, next)
		} else {
			isTaken[next.source], taken = true, append(taken, next)
		}
	}
	return taken
}

// changeStream commits prepare together with the changes of other sources. After a database error the mirror may be wrong, so the Applier stops.
func (a *Applier) changeStream(source string, prepare streamChange) (*shufflepb.StreamState, error) {
	q, own := &a.control, &controlCall{source: source, prepare: prepare}
	q.mutex.Lock()
	q.calls = append(q.calls, own)
	q.mutex.Unlock()
	q.commitMutex.Lock()
	defer q.commitMutex.Unlock()
	for !own.isDone {
		time.Sleep(time.Until(q.commitTime.Add(min(controlIntervalPerSource*time.Duration(len(a.Schema.PeerLayout.Shards)), maxControlInterval))))
		q.commitTime = time.Now()
		calls := q.takeCalls()
		err := a.commitControlCalls(calls)
		for _, finished := range calls {
			if finished.isDone = true; err != nil {
				finished.state, finished.err = nil, err
			}
		}
	}
	return own.state, own.err
}

func (a *Applier) commitControlCalls(calls []*controlCall) (err error) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.checkRunning(); err != nil {
		return err
	}
	finishes := make([]func() error, len(calls))
	err = a.tailSession.runTransaction(a.ctx, func() error {
		batch := &pgx.Batch{}
		for index, next := range calls {
			finishes[index], next.err = next.prepare(batch)
			if next.err != nil && !errors.Is(next.err, shuffle.ErrStreamMismatch) && !errors.Is(next.err, errGenerationChanged) {
				return next.err
			}
		}
		return a.tailSession.conn.SendBatch(a.ctx, batch).Close()
	})
	for index, next := range calls {
		if err == nil && finishes[index] != nil {
			err = finishes[index]()
		}
		if err == nil && next.err == nil {
			next.state = a.describeStream(next.source)
		}
	}
	if err != nil {
		a.fail(err)
	}
	return err
}

// deferUpdate returns the result of a streamChange that calls updateStream.
func (a *Applier) deferUpdate(source string, update func(*stream)) func() error {
	return func() error {
		a.updateStream(source, update)
		return nil
	}
}
