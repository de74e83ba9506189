package mover

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fence"
)

// windowSession runs the commits of a shard's throttle.Window, on a connection that it opens for the first.
type windowSession struct {
	config *pgx.ConnConfig
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	conn  *pgx.Conn
}

func newWindowSession(config *pgx.ConnConfig) *windowSession {
	ctx, cancel := context.WithCancel(context.Background())
	return &windowSession{config: config, ctx: ctx, cancel: cancel}
}

// runCommit ignores errors, because the scans report the failure of their own connections.
func (s *windowSession) runCommit() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.conn == nil || s.conn.IsClosed() {
		s.conn, _ = pgx.ConnectConfig(s.ctx, s.config)
	}
	if s.conn != nil {
		_, _ = fence.EmitBarrier(s.ctx, s.conn)
	}
}

// close makes the running call of runCommit, and every later one, return at once.
func (s *windowSession) close() {
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.conn != nil {
		_ = s.conn.Close(s.ctx)
	}
}
