// Package bulkread reads a shard's rows without loading its serving primary: on a
// standby that commits do not depend on, and in snapshots that last for one chunk.
//
// No snapshot is exported or imported. Before PostgreSQL 15.20, 16.16, 17.12 and 18.7, a scan
// under a slot's snapshot, or under an imported one on a standby, can mark a committed row as aborted.
package bulkread

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// minBarrierSpacing bounds the commits that bulk reads add to the primary.
const minBarrierSpacing = 2 * time.Millisecond

// Server is one replica of a shard.
type Server struct {
	// Address is its host:port.
	Address string
	// Host is the shardmap.Host.Name of the agent that should read it.
	Host string
	// Config connects as the administrator.
	Config    *pgx.ConnConfig
	IsStandby bool
}

// GetRole returns "primary" or "standby".
func (s *Server) GetRole() string {
	if s.IsStandby {
		return "standby"
	}
	return "primary"
}

// Options describes a shard in one term of its replica group.
type Options struct {
	Primary Server
	// ListStandbys returns the standbys that may be read, in order of preference.
	ListStandbys func() []Server
	// SynchronousStandbyCount is the number of standbys that make a commit durable.
	SynchronousStandbyCount int
	// GetMaxSnapshotAge bounds the time in which a chunk is read.
	GetMaxSnapshotAge func() time.Duration
	Logger            *slog.Logger
}

// Shard chooses among the servers of a shard. It is safe for concurrent use.
type Shard struct {
	Options
	// ctx bounds the statements of barrierSession, which several callers share.
	ctx                           context.Context
	cancel                        context.CancelFunc
	barrierSession, statusSession postgres.LazyConn
	pool                          sessionPool

	mutex sync.Mutex
	// nextBarrier has not been sent yet, so a caller may share it. It is nil if no caller waits.
	nextBarrier *barrierCall
	barrierTime time.Time
	status      primaryStatus
	failures    failureLog
}

type barrierCall struct {
	done chan struct{}
	lsn  walpos.LSN
	err  error
}

// NewShard returns a Shard that connects on demand. The caller must call Close.
func NewShard(options Options) *Shard {
	s := &Shard{Options: options, pool: newSessionPool()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.barrierSession.Config, s.statusSession.Config = options.Primary.Config, options.Primary.Config
	return s
}

// Close closes the connections that no caller holds, and fails later calls.
func (s *Shard) Close() {
	s.cancel()
	s.barrierSession.Close(s.ctx)
	s.statusSession.Close(s.ctx)
	s.pool.closeIdleSessions(s.ctx)
}

// EmitBarrier is fence.EmitBarrier on the primary. Concurrent callers share one commit.
func (s *Shard) EmitBarrier(ctx context.Context) (walpos.LSN, error) {
	s.mutex.Lock()
	if s.nextBarrier == nil {
		s.nextBarrier = &barrierCall{done: make(chan struct{})}
		go s.commitBarrier(s.nextBarrier, s.barrierTime.Add(minBarrierSpacing))
	}
	call := s.nextBarrier
	s.mutex.Unlock()
	select {
	case <-call.done:
		return call.lsn, call.err
	case <-ctx.Done():
		return 0, fmt.Errorf("commit a barrier: %w", context.Cause(ctx))
	}
}

func (s *Shard) commitBarrier(call *barrierCall, startTime time.Time) {
	defer close(call.done)
	time.Sleep(time.Until(startTime))
	stopSharing := sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.nextBarrier, s.barrierTime = nil, time.Now()
	})
	defer stopSharing()
	call.err = s.barrierSession.Run(s.ctx, func(conn *pgx.Conn) (err error) {
		stopSharing()
		call.lsn, err = fence.EmitBarrier(s.ctx, conn)
		return err
	})
}
