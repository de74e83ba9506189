package bulkread

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	beginSnapshotSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT; SAVEPOINT unlocked"
	// releaseLocksSQL keeps the snapshot. A table lock that lasted would block DDL, or its replay.
	releaseLocksSQL = "ROLLBACK TO unlocked"

	// pauseSQL pauses replay until backend %d has begun its snapshot, or for about a second. The administrator runs
	// it, because a Session also runs the code of the tables' owners. It resumes replay even if its client stops.
	pauseSQL = `DO $$ BEGIN
		PERFORM pg_wal_replay_pause();
		FOR attempt IN 1..1000 LOOP
			EXIT WHEN (pg_stat_get_activity(%d)).state = 'idle in transaction';
			PERFORM pg_sleep(0.001), pg_stat_clear_snapshot();
		END LOOP;
		PERFORM pg_wal_replay_resume();
	END $$`
	// The last result of pausedSnapshotSQL is the position at which replay was paused both before and after the snapshot, or NULL.
	pausedSnapshotSQL = `BEGIN; DO $$ BEGIN
		FOR attempt IN 1..1000 LOOP EXIT WHEN pg_get_wal_replay_pause_state() = 'paused'; PERFORM pg_sleep(0.001); END LOOP;
		PERFORM set_config('pgrekey.paused_lsn', ` + pausedLSN + `, false);
	END $$; COMMIT; ` + beginSnapshotSQL + `;
	SELECT CASE WHEN ` + pausedLSN + ` = current_setting('pgrekey.paused_lsn') THEN current_setting('pgrekey.paused_lsn') END`
	pausedLSN = "CASE pg_get_wal_replay_pause_state() WHEN 'paused' THEN pg_last_wal_replay_lsn()::text END"

	// Without hot_standby_feedback, the first row version that the primary removes would end a long snapshot.
	canHoldSnapshotQuery = `SELECT current_setting('hot_standby_feedback')::boolean
		AND has_function_privilege($1::name, 'pg_wal_replay_pause()', 'EXECUTE')
		AND has_function_privilege($1::name, 'pg_wal_replay_resume()', 'EXECUTE')`
)

// Visibility tells exactly which committed transactions a snapshot contains.
type Visibility struct {
	// Barrier is after the commit of each. A failover loses none of them.
	Barrier walpos.LSN
	// replayLSN is set on a standby, where transactions become visible in the order of the WAL. Otherwise transactions is.
	replayLSN    walpos.LSN
	transactions postgres.Snapshot
}

// Contains reports whether the snapshot has the transaction whose commit record starts at commitLSN.
func (v *Visibility) Contains(transactionID uint32, commitLSN walpos.LSN) bool {
	if v.replayLSN != 0 {
		return commitLSN < v.replayLSN
	}
	return commitLSN < v.Barrier && v.transactions.Contains(transactionID)
}

// OpenSnapshotSession returns a session for a snapshot that lasts longer than a chunk: of a standby if one can hold it.
func (s *Shard) OpenSnapshotSession(ctx context.Context) (*Session, error) {
	for {
		server, err := s.chooseServer(ctx)
		if err != nil {
			return nil, err
		}
		session, err := s.OpenSession(ctx, server)
		if s.recordFailure(ctx, server, time.Now(), err) {
			continue
		} else if err != nil || !server.IsStandby {
			return session, err
		}
		var canHold bool
		if err := session.Conn.QueryRow(ctx, canHoldSnapshotQuery, server.Config.User).Scan(&canHold); err == nil && canHold {
			return session, nil
		}
		CloseSessions(ctx, session)
		return s.OpenSession(ctx, s.Primary)
	}
}

// OpenCurrentSession is OpenSnapshotSession, but it opens the primary if the standby needs over maxLag to replay what is visible there.
func (s *Shard) OpenCurrentSession(ctx context.Context, maxLag time.Duration) (*Session, error) {
	session, err := s.OpenSnapshotSession(ctx)
	if err != nil || !session.Server.IsStandby {
		return session, err
	}
	replayCtx, cancel := context.WithTimeout(ctx, maxLag)
	defer cancel()
	if waitUntilCurrent(replayCtx, session) == nil {
		return session, nil
	}
	CloseSessions(ctx, session)
	return s.OpenSession(ctx, s.Primary)
}

// prepareSnapshot ends the previous snapshot, and waits until the next one has what is visible on the primary.
func (s *Session) prepareSnapshot(ctx context.Context) error {
	if s.hasSnapshot {
		if _, err := s.Conn.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
	} else {
		s.hasSnapshot = true
		go s.limitSnapshotAge(blocker.NewWait(ctx))
	}
	return waitUntilCurrent(ctx, s)
}

// BeginSnapshot makes all later reads use one snapshot, which has the transactions that are visible on the primary.
func (s *Session) BeginSnapshot(ctx context.Context) error {
	if err := s.prepareSnapshot(ctx); err != nil {
		return err
	}
	_, err := s.Conn.Exec(ctx, beginSnapshotSQL)
	return err
}

// BeginExactSnapshot is BeginSnapshot, and also returns the snapshot's content. A standby pauses its replay for milliseconds.
func (s *Session) BeginExactSnapshot(ctx context.Context) (*Visibility, error) {
	visibility := &Visibility{}
	var err error
	if s.Server.IsStandby {
		visibility.replayLSN, err = s.beginPausedSnapshot(ctx)
	} else if err = s.BeginSnapshot(ctx); err == nil {
		err = s.Conn.QueryRow(ctx, "SELECT "+postgres.SnapshotColumns).Scan(visibility.transactions.ListScanTargets()...)
	}
	if err != nil {
		return nil, fmt.Errorf("take a snapshot on %s: %w", s.Server.Address, err)
	}
	visibility.Barrier, err = s.shard.EmitBarrier(ctx)
	return visibility, err
}

func (s *Session) beginPausedSnapshot(ctx context.Context) (walpos.LSN, error) {
	if err := s.prepareSnapshot(ctx); err != nil {
		return 0, err
	}
	var pause errgroup.Group
	pause.Go(func() error { return s.pauseReplay(ctx, s.Conn.PgConn().PID()) })
	results, err := s.Conn.PgConn().Exec(ctx, pausedSnapshotSQL).ReadAll()
	if err := errors.Join(err, pause.Wait()); err != nil {
		return 0, err
	}
	position := results[len(results)-1].Rows[0][0]
	if position == nil {
		return 0, errors.New("replay did not pause")
	}
	return walpos.ParseLSN(string(position))
}

func (s *Session) pauseReplay(ctx context.Context, backendPID uint32) error {
	conn, err := pgx.ConnectConfig(ctx, s.Server.Config)
	if err != nil {
		return err
	}
	// The driver cancels a statement whose context ends, which would skip the resumption of replay.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*standbyTimeout)
	defer cancel()
	defer conn.Close(ctx)
	if err = conn.PgConn().Exec(ctx, fmt.Sprintf(pauseSQL, backendPID)).Close(); err != nil {
		go s.shard.resumeReplay(s.Server)
	}
	return err
}

// resumeReplay follows a pauseSQL that may have ended early. It tries until standby answers or the Shard is closed.
func (s *Shard) resumeReplay(standby Server) {
	for s.ctx.Err() == nil {
		time.Sleep(statusInterval)
		conn, err := pgx.ConnectConfig(s.ctx, standby.Config)
		if err != nil {
			continue
		}
		_, err = conn.Exec(s.ctx, "SELECT pg_wal_replay_resume() WHERE pg_is_in_recovery()")
		if err = errors.Join(err, conn.Close(s.ctx)); err == nil {
			return
		}
	}
}
