package bulkread

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// SessionName replaces "pgrekey" in the application_name of every Session.
const SessionName = "pgrekey_bulk_read"

const (
	// standbyTimeout is how long a standby may take to accept a connection, or to replay a commit.
	standbyTimeout = 4 * time.Second
	// The replay position is polled at an interval that doubles between these limits.
	minReplayPollInterval, maxReplayPollInterval = 500 * time.Microsecond, 20 * time.Millisecond
	// A scan has one session for every bytesPerSession of the database.
	bytesPerSession, maxSessionCount = 96 << 20, 6
)

// Session is a connection that may use the application's tables. Every statement
// sees the transactions that were visible on the primary when the Session was opened.
type Session struct {
	Conn   *pgx.Conn
	shard  *Shard
	Server Server
	// lastBarrier was committed for the Session at barrierTime.
	lastBarrier walpos.LSN
	barrierTime time.Time
	// hasSnapshot is true after BeginSnapshot or BeginExactSnapshot.
	hasSnapshot bool
	// stalledLSN is the replay position at the last timeout of yieldToReplay.
	stalledLSN walpos.LSN
	// isTooOld is set by limitSnapshotAge.
	isTooOld atomic.Bool
}

// OpenScanSessions returns as many sessions as should scan server in parallel.
func (s *Shard) OpenScanSessions(ctx context.Context, server Server) ([]*Session, error) {
	var databaseBytes int64
	err := s.statusSession.Run(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT pg_database_size(current_database())").Scan(&databaseBytes)
	})
	if err != nil {
		return nil, err
	}
	return s.openSessions(ctx, server, int(min(1+databaseBytes/bytesPerSession, maxSessionCount)))
}

// OpenSession returns one session of server.
func (s *Shard) OpenSession(ctx context.Context, server Server) (*Session, error) {
	sessions, err := s.openSessions(ctx, server, 1)
	if err != nil {
		return nil, err
	}
	return sessions[0], nil
}

func (s *Shard) openSessions(ctx context.Context, server Server, sessionCount int) ([]*Session, error) {
	config := postgres.BuildRestrictedConfig(server.Config)
	config.RuntimeParams["application_name"] = strings.Replace(config.RuntimeParams["application_name"], "pgrekey", SessionName, 1)
	maps.Copy(config.RuntimeParams, change.PlannerSettings)
	if server.IsStandby {
		config.ConnectTimeout = standbyTimeout
	}
	sessions := make([]*Session, sessionCount)
	var group errgroup.Group
	for index := range sessions {
		group.Go(func() error {
			conn, err := pgx.ConnectConfig(ctx, config)
			if err == nil {
				sessions[index] = &Session{Conn: conn, shard: s, Server: server}
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil && server.IsStandby {
		err = s.checkTimeline(ctx, server)
	}
	// A session that answers after the check belongs to the server process that was checked.
	if err == nil {
		err = waitUntilCurrent(ctx, sessions...)
	}
	if err != nil {
		CloseSessions(ctx, sessions...)
		return nil, err
	}
	return sessions, nil
}

// checkTimeline fails unless the WAL of standby is a prefix of the primary's, without which their positions cannot be compared.
func (s *Shard) checkTimeline(ctx context.Context, standby Server) error {
	status, err := s.readStatus(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	return postgres.CheckStandbyHistory(ctx, standby.Config, status.systemID, status.timeline)
}

// waitUntilCurrent returns when sessions, which are of one server, see the transactions that were visible on the primary at the call.
func waitUntilCurrent(ctx context.Context, sessions ...*Session) error {
	if !sessions[0].Server.IsStandby {
		return nil
	}
	barrier, err := sessions[0].shard.EmitBarrier(ctx)
	for _, session := range sessions {
		if err == nil {
			err = session.waitForReplay(ctx, barrier)
			session.lastBarrier, session.barrierTime = barrier, time.Now()
		}
	}
	return err
}

var errReplayLags = errors.New("its replay lags")

func (s *Session) waitForReplay(ctx context.Context, lsn walpos.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	if _, err := s.pollReplay(ctx, func(position walpos.LSN) bool { return position >= lsn }); err != nil {
		return fmt.Errorf("wait until standby %s has replayed %s: %w", s.Server.Address, lsn, err)
	}
	return nil
}

// pollReplay waits until the replay position satisfies isReached. After standbyTimeout it returns errReplayLags, and s stays usable.
func (s *Session) pollReplay(ctx context.Context, isReached func(walpos.LSN) bool) (position walpos.LSN, err error) {
	if !s.Server.IsStandby {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*standbyTimeout)
	defer cancel()
	startTime := time.Now()
	for interval := minReplayPollInterval; err == nil; interval = min(2*interval, maxReplayPollInterval) {
		err = s.Conn.QueryRow(ctx, "SELECT pg_last_wal_replay_lsn()::text WHERE pg_is_in_recovery()").Scan(&position)
		if err != nil || isReached(position) {
			break
		} else if time.Since(startTime) > standbyTimeout {
			return position, errReplayLags
		}
		err = timeutil.Sleep(ctx, interval)
	}
	return position, err
}

// CloseSessions closes sessions, and skips nil.
func CloseSessions(ctx context.Context, sessions ...*Session) {
	for _, session := range sessions {
		if session != nil {
			_ = session.Conn.Close(ctx) // It has written nothing.
		}
	}
}
