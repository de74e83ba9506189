package applier

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	maxWorkerCount     = 8
	workerOriginPrefix = change.OriginPrefix + "worker_"
	// workerSettings has a lock_timeout that ends a deadlock between two workers sooner than the server would.
	workerSettings  = "SET synchronous_commit = off; SET enable_seqscan = off; SET lock_timeout = '100ms'"
	defaultSettings = "RESET synchronous_commit; RESET enable_seqscan; RESET lock_timeout"
	// openRetryInterval follows a failure to open a session, for example for lack of connections or origins.
	openRetryInterval = time.Minute
)

// sessionPool lends a session for one transaction at a time.
// It has the one with loadOrigin, and opens up to maxWorkerCount more on demand.
type sessionPool struct {
	Options
	// tailPID and tailStartTime identify the Applier's tail session, which a later Applier terminates before all others.
	tailPID       int32
	tailStartTime time.Time

	mutex        sync.Mutex
	opened, idle []*session
	// unusedOrigins has the origins of the sessions that can still be opened, from retryTime on.
	unusedOrigins []string
	retryTime     time.Time
	// released is closed and replaced when a session becomes idle.
	released chan struct{}
}

func listWorkerOrigins() []string {
	origins := make([]string, maxWorkerCount)
	for workerIndex := range origins {
		origins[workerIndex] = workerOriginPrefix + strconv.Itoa(workerIndex)
	}
	return origins
}

// openSessionPool also keeps the sessions of an earlier Applier's pool from committing over newer rows.
func openSessionPool(ctx context.Context, options Options, tail *session) (*sessionPool, error) {
	p := &sessionPool{Options: options, unusedOrigins: listWorkerOrigins(), released: make(chan struct{})}
	if err := terminateSessions(ctx, tail.conn, p.unusedOrigins...); err != nil {
		return nil, err
	}
	var isRunning bool
	query := "SELECT pid, backend_start, EXISTS (SELECT " + originSessionsSource + ") FROM pg_stat_get_activity(pg_backend_pid())"
	if err := tail.conn.QueryRow(ctx, query, p.unusedOrigins).Scan(&p.tailPID, &p.tailStartTime, &isRunning); err != nil {
		return nil, err
	} else if isRunning {
		return nil, errors.New("a worker session of the previous applier has not ended")
	}
	first, err := options.openSession(ctx, loadOrigin)
	p.opened, p.idle = []*session{first}, []*session{first}
	return p, err
}

// runWithSession waits for a session and calls use, which must leave no transaction open unless it stops the Applier.
func (p *sessionPool) runWithSession(ctx context.Context, use func(*session) error) error {
	for {
		s, released := p.takeSession(ctx)
		if s != nil {
			err := s.setWorkerMode(ctx, false)
			if err == nil {
				err = use(s)
			}
			p.releaseSessions(ctx, s)
			return err
		}
		select {
		case <-released:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// takeWorkers returns up to workerCount sessions with workerSettings, without waiting for others to release them.
func (p *sessionPool) takeWorkers(ctx context.Context, workerCount int) ([]*session, error) {
	workers := make([]*session, workerCount)
	var group errgroup.Group // The first drain opens most of them.
	for index := range workers {
		group.Go(func() error {
			worker, _ := p.takeSession(ctx)
			if worker == nil {
				return nil
			}
			workers[index] = worker
			return worker.setWorkerMode(ctx, true)
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(workers, func(worker *session) bool { return worker == nil }), err
}

// takeSession returns the first idle session, or a new one. Otherwise it returns nil and the channel of the next release.
func (p *sessionPool) takeSession(ctx context.Context) (*session, <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 && len(p.unusedOrigins) > 0 && time.Now().After(p.retryTime) {
		p.addSession(ctx)
	}
	for _, s := range p.opened {
		if index := slices.Index(p.idle, s); index >= 0 {
			p.idle = slices.Delete(p.idle, index, index+1)
			return s, nil
		}
	}
	return nil, p.released
}

// addSession releases mutex while it connects.
func (p *sessionPool) addSession(ctx context.Context) {
	origin := p.unusedOrigins[0]
	p.unusedOrigins = p.unusedOrigins[1:]
	p.mutex.Unlock()
	s, err := p.openWorker(ctx, origin)
	p.mutex.Lock()
	if err == nil {
		p.opened, p.idle = append(p.opened, s), append(p.idle, s)
	} else if ctx.Err() == nil {
		p.Logger.Warn("applying with fewer sessions", "session_count", len(p.opened), "error", err)
		p.unusedOrigins, p.retryTime = slices.Insert(p.unusedOrigins, 0, origin), time.Now().Add(openRetryInterval)
	}
}

func (p *sessionPool) openWorker(ctx context.Context, origin string) (*session, error) {
	s, err := p.openSession(ctx, origin)
	if err != nil {
		return nil, err
	}
	// If the tail session has outlived the start of s, a later Applier's openSessionPool finds s.
	var isCurrent bool
	err = s.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_get_activity($1) WHERE backend_start = $2)", p.tailPID, p.tailStartTime).
		Scan(&isCurrent)
	if err != nil || !isCurrent {
		closeSessions(ctx, s)
		return nil, errors.Join(errNotRunning, err)
	}
	return s, nil
}

func (p *sessionPool) releaseSessions(ctx context.Context, sessions ...*session) {
	for _, s := range sessions {
		if s.conn.PgConn().TxStatus() != 'I' { // The next user must not commit a part of a failed transaction.
			closeSessions(ctx, s)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, sessions...)
	close(p.released)
	p.released = make(chan struct{})
}

func (s *session) setWorkerMode(ctx context.Context, isWorker bool) error {
	if s.isWorker == isWorker {
		return nil
	}
	settings := defaultSettings
	if isWorker {
		settings = workerSettings
	}
	_, err := s.conn.Exec(ctx, settings)
	if err == nil {
		s.isWorker = isWorker
	}
	return err
}
