package bulkread

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const statusInterval = time.Second

var errServerChanged = errors.New("another server should be read")

// primaryStatus is a result of statusQuery.
type primaryStatus struct {
	readTime time.Time
	systemID int64
	timeline int32
	flushLSN walpos.LSN
	// acknowledgingCount is the number of standbys that have flushed the previous status's flushLSN.
	acknowledgingCount int
	// maxSnapshotAge is in transactions.
	nextTransactionID, maxSnapshotAge int64
}

// A standby that commits never wait for counts only if they wait for none.
const statusQuery = `SELECT system_identifier, ` + postgres.PrimaryTimelineSQL + `,
	pg_current_wal_flush_lsn()::text,
	(SELECT count(*) FROM pg_stat_replication JOIN pg_stat_activity AS sender USING (pid)
	 WHERE sender.datid IS NULL AND flush_lsn >= $1::text::pg_lsn AND (sync_state <> 'async' OR $2 = 0)),
	pg_snapshot_xmax(pg_current_snapshot())::text::bigint, ` + postgres.MaxSnapshotAgeSQL + `
	FROM pg_control_system()`

// readStatus returns a status that is at most statusInterval old.
func (s *Shard) readStatus(ctx context.Context) (primaryStatus, error) {
	s.mutex.Lock()
	status := s.status
	s.mutex.Unlock()
	if time.Since(status.readTime) < statusInterval {
		return status, nil
	}
	status.readTime = time.Now()
	err := s.statusSession.Run(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, statusQuery, status.flushLSN.String(), s.SynchronousStandbyCount).
			Scan(&status.systemID, &status.timeline, &status.flushLSN, &status.acknowledgingCount,
				&status.nextTransactionID, &status.maxSnapshotAge)
	})
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.status = status
	}
	return status, err
}

// chooseServer returns a standby if commits have their quorum without one, and otherwise the primary.
func (s *Shard) chooseServer(ctx context.Context) (Server, error) {
	standbys := s.ListStandbys()
	if len(standbys) == 0 {
		return s.Primary, nil
	}
	status, err := s.readStatus(ctx)
	if err != nil || status.acknowledgingCount <= s.SynchronousStandbyCount {
		return s.Primary, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failures.chooseServer(s.Primary, standbys, time.Now()), nil
}

// recordFailure notes the failure of a read that began at startTime, and reports whether to repeat it on the next choice of server.
func (s *Shard) recordFailure(ctx context.Context, server Server, startTime time.Time, err error) bool {
	if err == nil || ctx.Err() != nil || !server.IsStandby || errors.Is(err, ErrRewritten) {
		return false
	}
	s.Logger.Warn("a read of a standby failed", "address", server.Address, "error", err)
	go s.terminateBlockedSessions(server)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failures.addFailure(server, startTime, time.Now())
	if errors.Is(err, context.DeadlineExceeded) { // Unlike a broken connection, a backlog is likely to last.
		s.failures.counts[server.Address] = maxFailureCount
	}
	return true
}

// terminateBlockedSessions ends the sessions of standby whose rows nobody reads. Those of a paused agent would keep their snapshots.
func (s *Shard) terminateBlockedSessions(standby Server) {
	ctx, cancel := context.WithTimeout(s.ctx, standbyTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, standby.Config)
	if err == nil {
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
			WHERE starts_with(application_name, $1) AND wait_event = 'ClientWrite' AND query_start < now() - interval '2 s'`, SessionName)
	}
	if err != nil {
		s.Logger.Debug("cannot terminate the sessions of a failed read", "address", standby.Address, "error", err)
	}
}

// RunScan calls scan with the server that should be read. If a standby fails, or a standby should replace the
// primary or the reverse, it cancels scan and calls it again. So scan must continue where its last call ended.
func (s *Shard) RunScan(ctx context.Context, scan func(context.Context, Server) error) error {
	wait := blocker.NewWait(ctx)
	defer wait.End()
	for {
		server, err := s.chooseServer(ctx)
		if err != nil {
			return err
		}
		startTime := time.Now()
		scanCtx, cancel := context.WithCancelCause(ctx)
		go func() { cancel(s.watchChoice(scanCtx, server)) }()
		recovery := time.AfterFunc(standbyTimeout+statusInterval, wait.End)
		err = scan(scanCtx, server)
		recovery.Stop()
		hasChanged := errors.Is(context.Cause(scanCtx), errServerChanged)
		cancel(nil)
		if err == nil || !hasChanged && !s.recordFailure(ctx, server, startTime, err) {
			return err
		} else if !hasChanged {
			wait.RecordError(fmt.Errorf("standby %s has failed (%w); the read continues on another standby or the primary", server.Address, err))
		}
	}
}

// watchChoice returns errServerChanged when consecutive choices have another role than server, and nil when ctx ends.
func (s *Shard) watchChoice(ctx context.Context, server Server) error {
	const requiredCount = 2
	for differingCount := 0; timeutil.Sleep(ctx, statusInterval) == nil; {
		differingCount++
		if chosen, err := s.chooseServer(ctx); err != nil || chosen.IsStandby == server.IsStandby {
			differingCount = 0
		} else if differingCount == requiredCount {
			return errServerChanged
		}
	}
	return nil
}
