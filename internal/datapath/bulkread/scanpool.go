package bulkread

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

// sessionsPerExtraSession leaves the second standby the cores on which it acknowledges commits.
const sessionsPerExtraSession = 2

// ScanPool lends sessions for chunks that have their own snapshots. All replicas have the same blocks, so any of them can read one.
//
// It has the sessions of the scanned server and, if that is a standby, extra sessions on a second one. An extra session gets a chunk
// only while all others are busy, so a lower rate of the throttle idles the second standby first. Its failure does not fail the scan.
// journal/decisions/verification-on-idle-cores.md has the measurements.
type ScanPool struct {
	idleSessions chan *Session
	extraLeases  chan *Lease
	cancel       context.CancelFunc
	workers      sync.WaitGroup
	// extraLease is the newest lease of an extra session.
	extraLease atomic.Pointer[Lease]
}

// Lease is the right to one call of Read, which the holder must make.
type Lease struct {
	pool    *ScanPool
	session *Session
	// result is nil unless session is an extra one.
	result chan error
	// endTime is nil until an extra session's read has ended.
	endTime atomic.Pointer[time.Time]
}

// NewScanPool lends sessions, which are of one server and stay the caller's. The caller must call Close.
func (s *Shard) NewScanPool(ctx context.Context, sessions []*Session, usesSecondStandby bool) *ScanPool {
	p := &ScanPool{idleSessions: make(chan *Session, len(sessions)), extraLeases: make(chan *Lease)}
	ctx, p.cancel = context.WithCancel(ctx)
	for _, session := range sessions {
		p.idleSessions <- session
	}
	if scanned := sessions[0].Server; usesSecondStandby && scanned.IsStandby {
		for range len(sessions) / sessionsPerExtraSession {
			p.workers.Go(func() {
				for ctx.Err() == nil {
					if err := p.lendExtraSession(ctx, s, scanned); ctx.Err() == nil {
						s.Logger.Info("the scan continues without a session of the second standby", "error", err)
					}
					_ = timeutil.Sleep(ctx, minFailureRetention)
				}
			})
		}
	}
	return p
}

// Close closes the extra sessions. It waits for their leases.
func (p *ScanPool) Close() {
	p.cancel()
	p.workers.Wait()
}

// lendExtraSession opens a session of another standby than scanned, and lends it until a read fails or ctx ends.
func (p *ScanPool) lendExtraSession(ctx context.Context, shard *Shard, scanned Server) error {
	standbys := slices.DeleteFunc(shard.ListStandbys(), func(standby Server) bool { return standby.Address == scanned.Address })
	if len(standbys) == 0 {
		return errors.New("the shard has no other standby")
	}
	server := standbys[0]
	// terminateBlockedSessions reaches only the scanned standby, and the session of a paused agent would keep its snapshot.
	server.Config = server.Config.Copy()
	server.Config.RuntimeParams["tcp_user_timeout"] = strconv.FormatInt(standbyTimeout.Milliseconds(), 10)
	session, err := shard.OpenSession(ctx, server)
	defer CloseSessions(ctx, session)
	for err == nil {
		lease := &Lease{pool: p, session: session, result: make(chan error, 1)}
		select {
		case p.extraLeases <- lease:
			p.extraLease.Store(lease)
			err = <-lease.result
			lease.endTime.Store(new(time.Now()))
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// FindExtraHost returns the Server.Host of the second standby if it was read within statusInterval, and otherwise "".
func (p *ScanPool) FindExtraHost() string {
	if lease := p.extraLease.Load(); lease != nil {
		if endTime := lease.endTime.Load(); endTime == nil || time.Since(*endTime) < statusInterval {
			return lease.session.Server.Host
		}
	}
	return ""
}

// TakeLease waits for an idle session, and prefers one of the scanned server.
func (p *ScanPool) TakeLease(ctx context.Context) (*Lease, error) {
	select {
	case session := <-p.idleSessions:
		return &Lease{pool: p, session: session}, nil
	default:
		return p.waitForLease(ctx, p.extraLeases)
	}
}

func (p *ScanPool) waitForLease(ctx context.Context, extraLeases <-chan *Lease) (*Lease, error) {
	select {
	case session := <-p.idleSessions:
		return &Lease{pool: p, session: session}, nil
	case lease := <-extraLeases:
		return lease, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Read calls read with the session of l. If that is an extra one and fails, it calls read again with a session of the scanned server.
// A session of the scanned server is not lent again after an error.
func (l *Lease) Read(ctx context.Context, read func(*Session) error) error {
	err := read(l.session)
	if l.result == nil {
		if err == nil {
			l.pool.idleSessions <- l.session
		}
		return err
	}
	if l.result <- err; err == nil {
		return nil
	}
	next, err := l.pool.waitForLease(ctx, nil)
	if err != nil {
		return err
	}
	return next.Read(ctx, read)
}
