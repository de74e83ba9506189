package applier

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// Every source opens its stream, begins a generation and finishes its copy at about the same time. A quorum commit for
// each would make a move's start quadratic in the shard count, so the commits are spaced out, and shared by all waiting sources.
const (
	controlIntervalPerSource = 4 * time.Millisecond
	maxControlInterval       = 250 * time.Millisecond
)

// streamChange returns the next version of a record. It runs inside a transaction of conn, and
// can add statements to batch unless it refuses its request with shuffle.ErrStreamMismatch or errPurging.
type streamChange func(record streamRecord, conn *pgx.Conn, batch *pgx.Batch) (streamRecord, error)

// controlQueue commits the changes of the streams' records, in the session of tail.
type controlQueue struct {
	*environment
	tail *tailWriter

	// commitMutex guards commitTime and the results of the calls.
	commitMutex sync.Mutex
	commitTime  time.Time

	mutex sync.Mutex
	calls []*controlCall
}

type controlCall struct {
	source string
	change streamChange
	// changed is the next record, or nil.
	changed *streamRecord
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

// changeStream commits change together with those of other sources. After a database error the mirror may be wrong, so the Applier stops.
func (q *controlQueue) changeStream(source string, change streamChange) (*shufflepb.StreamState, error) {
	own := &controlCall{source: source, change: change}
	q.mutex.Lock()
	q.calls = append(q.calls, own)
	q.mutex.Unlock()
	q.commitMutex.Lock()
	defer q.commitMutex.Unlock()
	interval := min(controlIntervalPerSource*time.Duration(len(q.Schema.PeerLayout.Shards)), maxControlInterval)
	for !own.isDone {
		time.Sleep(time.Until(q.commitTime.Add(interval)))
		q.commitTime = time.Now()
		calls := q.takeCalls()
		err := q.commitCalls(calls)
		for _, finished := range calls {
			finished.isDone = true
			if err != nil {
				finished.err = err
			}
		}
	}
	return own.state, own.err
}

func (q *controlQueue) commitCalls(calls []*controlCall) error {
	q.tail.mutex.Lock()
	defer q.tail.mutex.Unlock()
	if err := context.Cause(q.ctx); err != nil {
		return err
	}
	err := q.tail.session.runTransaction(q.ctx, func() error {
		batch := &pgx.Batch{}
		for _, next := range calls {
			next.err = q.queueCall(next, batch)
			if next.err != nil && !errors.Is(next.err, shuffle.ErrStreamMismatch) && !errors.Is(next.err, errPurging) {
				return next.err
			}
		}
		return q.tail.session.conn.SendBatch(q.ctx, batch).Close()
	})
	if err != nil {
		q.fail(err)
		return err
	}
	for _, next := range calls {
		if next.changed != nil {
			q.streams.setRecord(next.source, *next.changed)
		}
		if next.err == nil {
			next.state = q.streams.describeStream(next.source)
		}
	}
	return nil
}

func (q *controlQueue) queueCall(next *controlCall, batch *pgx.Batch) error {
	s, err := q.streams.findStream(next.source)
	if err != nil {
		return err
	}
	record, err := next.change(s.streamRecord, q.tail.session.conn, batch)
	if err == nil && record != s.streamRecord {
		next.changed = &record
		queueRecord(batch, next.source, record)
	}
	return err
}
