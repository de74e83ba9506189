package bulkread

import (
	"context"
)

const poolSize = 8

// sessionPool has poolSize elements, less those in use. An element is an idle session or nil.
type sessionPool chan *Session

func newSessionPool() sessionPool {
	pool := make(sessionPool, poolSize)
	for range poolSize {
		pool <- nil
	}
	return pool
}

// takeSession waits for an element, and prefers an open session to nil. The caller must send an element back.
func (p sessionPool) takeSession(ctx context.Context) (session *Session, err error) {
	select {
	case session = <-p:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for attempt := 1; attempt < poolSize && session == nil; attempt++ {
		select {
		case session = <-p:
			p <- nil
		default:
		}
	}
	return session, nil
}

func (p sessionPool) closeIdleSessions(ctx context.Context) {
	for range poolSize {
		select {
		case session := <-p:
			CloseSessions(ctx, session)
			p <- nil
		default:
		}
	}
}

// RunQuery calls query with a session that sees the transactions that were visible on the primary at the call. It is
// for reads by key. It calls query again if a standby fails, and returns when a failover cannot lose what query saw.
func (s *Shard) RunQuery(ctx context.Context, query func(context.Context, *Session) error) error {
	session, err := s.pool.takeSession(ctx)
	if err != nil {
		return err
	}
	err = s.RunScan(ctx, func(ctx context.Context, server Server) (err error) {
		if session != nil && session.Server.Address == server.Address {
			err = waitUntilCurrent(ctx, session)
		} else {
			CloseSessions(ctx, session)
			session, err = s.OpenSession(ctx, server)
		}
		if err == nil {
			err = query(ctx, session)
		}
		if err != nil {
			CloseSessions(ctx, session)
			session = nil
		}
		return err
	})
	s.pool <- session
	if s.ctx.Err() != nil {
		s.pool.closeIdleSessions(ctx)
	}
	if err == nil {
		_, err = s.EmitBarrier(ctx)
	}
	return err
}
