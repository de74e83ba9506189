package shardconn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// standbyTimeout is how long a standby may take to accept a connection, or to replay the primary's log.
	standbyTimeout     = 4 * time.Second
	replayPollInterval = 5 * time.Millisecond

	// hasSpareStandbyQuery is true if commits, which wait for $1 standbys, do not depend on any single one.
	hasSpareStandbyQuery = `SELECT count(*) > $1::integer FROM pg_stat_replication JOIN pg_stat_activity AS sender USING (pid)
		WHERE sender.datid IS NULL AND pg_stat_replication.state = 'streaming' AND (sync_state <> 'async' OR $1 = 0)`
)

// ErrRewritten means that a statement such as VACUUM FULL has moved the rows of a table to other blocks.
var ErrRewritten = errors.New("the table was rewritten during its scan")

// serverFailureClasses has the SQLSTATE classes of errors that another replica need not have. The empty one is that of a lost connection.
var serverFailureClasses = []string{"", "08", "40", "53", "55", "57", "58"}

// Standbys describes the standbys of a shard. The zero value has none.
type Standbys struct {
	// configs connect as the administrator.
	configs          []*pgx.ConnConfig
	synchronousCount int
}

// ListStandbys returns the standbys of group.
func ListStandbys(connector *postgres.Connector, state *shardmap.State, group *shardmap.Group) Standbys {
	standbys := Standbys{synchronousCount: group.CountSynchronousStandbys()}
	for _, address := range state.ListServerAddresses(group)[1:] {
		standbys.configs = append(standbys.configs, BuildGroupConnector(connector, state.Map, group).BuildConfig(address, state.Map.Database))
	}
	return standbys
}

// Reader runs a controller's queries of the application's tables on a standby that commits do not depend on, or else on the primary.
// Unlike package bulkread it writes nothing, so it also serves before a shard has a fence. It is not safe for concurrent use.
type Reader struct {
	// Conn is a read-only session from postgres.BuildRestrictedConfig. Each method can replace it.
	Conn      *pgx.Conn
	IsStandby bool

	adminConn *pgx.Conn
	// candidates has the standbys that have not been tried.
	candidates []*pgx.ConnConfig
}

// OpenReader returns a Reader that sees every transaction that has committed on the primary of adminConn.
func OpenReader(ctx context.Context, adminConn *pgx.Conn, standbys Standbys) (*Reader, error) {
	r := &Reader{adminConn: adminConn}
	var hasSpareStandby bool
	if err := adminConn.QueryRow(ctx, hasSpareStandbyQuery, standbys.synchronousCount).Scan(&hasSpareStandby); err != nil {
		return nil, err
	}
	if hasSpareStandby {
		r.candidates = standbys.configs
	}
	if err := postgres.PrepareRestrictedRole(ctx, adminConn); err != nil {
		return nil, err
	}
	return r, r.connectToNextServer(ctx)
}

// Close leaves the administrator's connection open. r may be nil.
func (r *Reader) Close(ctx context.Context) {
	if r != nil {
		postgres.CloseReaders(ctx, r.Conn)
	}
}

func (r *Reader) connectToNextServer(ctx context.Context) error {
	for r.IsStandby = true; len(r.candidates) > 0; {
		config := r.candidates[0]
		config.ConnectTimeout, r.candidates = standbyTimeout, r.candidates[1:]
		if r.openConnection(ctx, config) == nil && r.checkHistory(ctx, config) == nil && r.waitForReplay(ctx) == nil {
			return nil
		}
	}
	r.IsStandby = false
	return r.openConnection(ctx, r.adminConn.Config())
}

func (r *Reader) openConnection(ctx context.Context, adminConfig *pgx.ConnConfig) (err error) {
	r.Close(ctx)
	config := postgres.BuildRestrictedConfig(adminConfig)
	config.RuntimeParams["default_transaction_read_only"] = "on"
	config.RuntimeParams["lock_timeout"], config.RuntimeParams["jit"] = "5s", "off"
	r.Conn, err = pgx.ConnectConfig(ctx, config)
	return err
}

func (r *Reader) checkHistory(ctx context.Context, adminConfig *pgx.ConnConfig) error {
	const query = "SELECT system_identifier, " + postgres.PrimaryTimelineSQL + " FROM pg_control_system()"
	var systemID int64
	var timeline int32
	if err := r.adminConn.QueryRow(ctx, query).Scan(&systemID, &timeline); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	return postgres.CheckStandbyHistory(ctx, adminConfig, systemID, timeline)
}

func (r *Reader) waitForReplay(ctx context.Context) error {
	var flushLSN string
	if err := r.adminConn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&flushLSN); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	for {
		var isReplayed bool
		err := r.Conn.QueryRow(ctx, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn WHERE pg_is_in_recovery()", flushLSN).
			Scan(&isReplayed)
		if err != nil || isReplayed {
			return err
		}
		_ = timeutil.Sleep(ctx, replayPollInterval) // The next query fails too.
	}
}

// WaitUntilCurrent returns when Conn sees every transaction that had committed on the primary at the call.
func (r *Reader) WaitUntilCurrent(ctx context.Context) error {
	if !r.IsStandby || r.waitForReplay(ctx) == nil {
		return nil
	}
	return r.connectToNextServer(ctx)
}

// RunQuery calls query, which reads at most about one chunk, and calls it again on the next server if a standby fails.
func (r *Reader) RunQuery(ctx context.Context, query func(context.Context, *pgx.Conn) error) error {
	return r.RunScan(ctx, func(conn *pgx.Conn) error {
		ctx, cancel := context.WithTimeout(ctx, postgres.ChunkTimeout)
		defer cancel()
		return query(ctx, conn)
	})
}

// RunScan is RunQuery for a function that has its own timeouts.
func (r *Reader) RunScan(ctx context.Context, scan func(*pgx.Conn) error) error {
	for {
		err := scan(r.Conn)
		code := postgres.GetSQLState(err)
		if err == nil || !r.IsStandby || ctx.Err() != nil || !slices.Contains(serverFailureClasses, code[:min(len(code), 2)]) {
			return err
		}
		if err := r.connectToNextServer(ctx); err != nil {
			return fmt.Errorf("replace a failed standby: %w", err)
		}
	}
}

// ScanTable is RunQuery for the condition of each chunk of the table with the quoted name tableName.
// On a primary it is idle for half of the time. After ErrRewritten, the chunks may have missed or repeated any row.
func (r *Reader) ScanTable(ctx context.Context, tableName string, read func(context.Context, *pgx.Conn, string) error) error {
	storage, err := postgres.ReadTableStorage(ctx, r.adminConn, tableName)
	if err != nil {
		return err
	}
	// A standby could otherwise replay an earlier rewrite between two chunks.
	if err := r.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	conditions, err := postgres.ListChunkConditions(ctx, r.adminConn, tableName)
	if err != nil {
		return err
	}
	var delay time.Duration
	for _, condition := range conditions {
		_ = timeutil.Sleep(ctx, delay) // The query fails too.
		startTime := time.Now()
		if err := r.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error { return read(ctx, conn, condition) }); err != nil {
			return err
		}
		if !r.IsStandby {
			delay = time.Since(startTime)
		}
	}
	finalStorage, err := postgres.ReadTableStorage(ctx, r.adminConn, tableName)
	if err == nil && finalStorage.FileNode != storage.FileNode {
		return ErrRewritten
	}
	return err
}
