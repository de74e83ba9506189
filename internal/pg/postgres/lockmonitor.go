package postgres

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	lockPollInterval = 50 * time.Millisecond
	lockQueryTimeout = time.Second
	// MaxBlockerIdleDuration is the silence of its client after which an agent terminates a transaction that blocks a move.
	MaxBlockerIdleDuration = 10 * time.Second

	lockTargetSQL = "ROW(locktype, database, relation, page, tuple, virtualxid, transactionid, classid, objid, objsubid)::text"
	// isHeldQuery omits the transaction of a silent client, because an agent terminates that only while a statement waits for it.
	isHeldQuery = `SELECT EXISTS (SELECT FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
		WHERE virtualtransaction = $1 AND granted AND ` + lockTargetSQL + ` = $2
			AND (wait_event_type = 'Client' AND state_change < now() - $3::interval) IS NOT TRUE)`
)

var (
	//go:embed lockholders.sql
	lockHoldersTemplate string
	lockHoldersQuery    = strings.Replace(lockHoldersTemplate, ":lock_target", lockTargetSQL, 1)
)

// lockHolder is a transaction that has a lock for which a DDLSession waits.
type lockHolder struct {
	ProcessID            int32
	VirtualTransactionID string
	// Target identifies the locked object, and TableName is its quoted name or empty.
	Target, TableName string
	IsAutovacuum      bool
	Description       string
}

// lockMonitor observes the lock waits of one session from a second connection. Its own failures only leave the DDL to time out.
type lockMonitor struct {
	processID uint32
	conn      LazyConn
	// holder is the last one that the session's current or previous attempt has waited for, or nil.
	holder *lockHolder
	// vacuumedTables names the tables on which an autovacuum alone has blocked the session.
	vacuumedTables []string
}

func (m *lockMonitor) runQuery(ctx context.Context, query func(context.Context, *pgx.Conn) error) {
	ctx, cancel := context.WithTimeout(ctx, lockQueryTimeout)
	defer cancel()
	_ = m.conn.Run(ctx, func(conn *pgx.Conn) error { return query(ctx, conn) })
}

// inspectWait cancels no autovacuum while a transaction blocks the session too, since that would restart the vacuum for nothing.
func (m *lockMonitor) inspectWait(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, lockHoldersQuery, m.processID)
	holders, err := pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[lockHolder])
	if err != nil || len(holders) == 0 {
		return err
	}
	holder := holders[max(0, slices.IndexFunc(holders, func(holder *lockHolder) bool { return !holder.IsAutovacuum }))]
	if m.holder != nil && m.holder.VirtualTransactionID == holder.VirtualTransactionID {
		return nil
	}
	m.holder = holder
	if !m.holder.IsAutovacuum || m.holder.TableName == "" {
		return nil
	}
	if !slices.Contains(m.vacuumedTables, m.holder.TableName) {
		m.vacuumedTables = append(m.vacuumedTables, m.holder.TableName)
	}
	m.holder.Description = fmt.Sprintf("autovacuum worker %d", m.holder.ProcessID)
	if err := cancelAutovacuum(ctx, conn, m.holder); err != nil {
		m.holder.Description += fmt.Sprintf(" (%v)", err)
	}
	return nil
}

// isBlocked reports whether the transaction that blocked the last attempt would block the next.
func (m *lockMonitor) isBlocked(ctx context.Context) (isHeld bool) {
	if m.holder != nil && !m.holder.IsAutovacuum {
		m.runQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			return conn.QueryRow(ctx, isHeldQuery, m.holder.VirtualTransactionID, m.holder.Target, MaxBlockerIdleDuration).Scan(&isHeld)
		})
	}
	return isHeld
}

// lockMonitors is in the order of its sessions.
type lockMonitors []*lockMonitor

func newLockMonitors(sessions []DDLSession) (monitors lockMonitors) {
	for _, session := range sessions {
		monitors = append(monitors, &lockMonitor{processID: session.ProcessID, conn: LazyConn{Config: session.AdminConfig}})
	}
	return monitors
}

func (l lockMonitors) closeConnections(ctx context.Context) {
	for _, monitor := range l {
		monitor.conn.Close(ctx)
	}
}

func (l lockMonitors) formatPrologues(lockTimeout time.Duration) []string {
	prologues := make([]string, len(l))
	for index, monitor := range l {
		for _, tableName := range monitor.vacuumedTables {
			prologues[index] += formatVacuumExclusion(tableName)
		}
		prologues[index] += fmt.Sprintf("SET LOCAL lock_timeout = %d", lockTimeout.Milliseconds())
	}
	return prologues
}

func (l lockMonitors) countVacuumedTables() (tableCount int) {
	for _, monitor := range l {
		tableCount += len(monitor.vacuumedTables)
	}
	return tableCount
}

// watchDuring inspects the waits of all sessions until run returns.
func (l lockMonitors) watchDuring(ctx context.Context, run func() error) error {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	runningCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, monitor := range l {
		monitor.holder = nil
		watchers.Go(func() {
			for timeutil.Sleep(runningCtx, lockPollInterval) == nil {
				monitor.runQuery(runningCtx, monitor.inspectWait)
			}
		})
	}
	return run()
}

// waitForRelease returns nil when no session is known to be blocked, or at deadline.
func (l lockMonitors) waitForRelease(ctx context.Context, deadline time.Time) error {
	for _, monitor := range l {
		for time.Now().Before(deadline) && monitor.isBlocked(ctx) {
			_ = timeutil.Sleep(ctx, lockPollInterval) // The next query fails too.
		}
	}
	return context.Cause(ctx)
}

func (l lockMonitors) describeHolder() string {
	for _, monitor := range l {
		if holder := monitor.holder; holder != nil && holder.TableName != "" {
			return holder.Description + " holds a lock on table " + holder.TableName
		} else if holder != nil {
			return holder.Description + " holds a lock"
		}
	}
	return "another transaction holds a lock"
}
