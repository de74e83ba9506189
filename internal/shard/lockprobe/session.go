package lockprobe

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// sessionIdleTimeout is the time without a request after which a session is closed.
const sessionIdleTimeout = 5 * time.Second

// session is a connection that holds publishedKeys.
type session struct {
	conn          *pgx.Conn
	publishedKeys []int64
}

// Sessions keeps each session open between its requests. Its zero value is empty, and it is safe for concurrent use.
type Sessions struct {
	// idle has a *session for each Request.SessionID. Whoever removes an entry owns its connection.
	idle sync.Map
}

// RunRequest runs request in its session, or in a new one from connect.
func (s *Sessions) RunRequest(ctx context.Context, request Request, connect func() (*pgx.Conn, error)) (result Result, err error) {
	var current session
	if stored, isIdle := s.idle.LoadAndDelete(request.SessionID); isIdle {
		current = *stored.(*session)
	} else {
		current.conn, err = connect()
	}
	if err != nil {
		return result, err
	}
	result, err = executeRequest(ctx, current.conn, current.publishedKeys, request)
	if err != nil || !s.keepSession(request.SessionID, &session{conn: current.conn, publishedKeys: request.Keys}) {
		_ = current.conn.Close(ctx) // No transaction is open.
	}
	return result, err
}

// keepSession reports false if a concurrent request has stored another session for sessionID.
func (s *Sessions) keepSession(sessionID string, idle *session) bool {
	if _, isTaken := s.idle.LoadOrStore(sessionID, idle); isTaken {
		return false
	}
	time.AfterFunc(sessionIdleTimeout, func() { s.closeIfIdle(sessionID, idle) })
	return true
}

func (s *Sessions) closeIfIdle(sessionID string, idle *session) {
	if s.idle.CompareAndDelete(sessionID, idle) {
		_ = idle.conn.Close(context.Background()) // No transaction is open.
	}
}

// Close closes the idle sessions.
func (s *Sessions) Close() {
	for sessionID, idle := range s.idle.Range {
		s.closeIfIdle(sessionID.(string), idle.(*session))
	}
}
