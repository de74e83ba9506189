package assumption

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// queryMode prepares no statement, because each has its own constants.
	queryMode = pgx.QueryExecModeDescribeExec
	// targetChunkDuration is the duration toward which the size of a shard's chunks is adjusted.
	targetChunkDuration = 200 * time.Millisecond
	// The pause after a chunk is a multiple of its duration.
	standbyPauseFactor, primaryPauseFactor = 0.5, 3

	// beginScanSQL limits a chunk to one backend, and to the rows of its index or block range.
	beginScanSQL = `BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL enable_sort = off;
		SET LOCAL enable_incremental_sort = off; SET LOCAL max_parallel_workers_per_gather = 0; SET LOCAL statement_timeout = %d`
	// beginLookupSQL bounds how long a row lock can delay the application, also if this process is paused.
	beginLookupSQL = `BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL jit = off; SET LOCAL statement_timeout = '10s';
		SET LOCAL lock_timeout = '500ms'; SET LOCAL idle_in_transaction_session_timeout = '1s'`
)

// shard has the connections to one shard of the current layout. They are opened on first use.
type shard struct {
	name string
	// index is that in Layout.Shards.
	index     int
	connector *postgres.Connector
	state     *shardmap.State

	adminConn *pgx.Conn
	reader    *shardconn.Reader
	// lookupConn is a session of postgres.RestrictedRole on the primary.
	lookupConn *pgx.Conn
}

func (s *shard) connectAdministrator(ctx context.Context) (err error) {
	if s.adminConn == nil {
		s.adminConn, err = shardconn.ConnectToPrimary(ctx, s.connector, s.state, s.name)
	}
	return err
}

func (s *shard) connectReader(ctx context.Context) error {
	err := s.connectAdministrator(ctx)
	if err == nil && s.reader == nil {
		s.reader, err = shardconn.OpenReader(ctx, s.adminConn, shardconn.ListStandbys(s.connector, s.state, s.state.Groups[s.name]))
	}
	return err
}

func (s *shard) connectForLookups(ctx context.Context) error {
	err := s.connectAdministrator(ctx)
	if err == nil && s.lookupConn == nil {
		s.lookupConn, err = postgres.ConnectRestricted(ctx, s.adminConn)
	}
	return err
}

// runScanQuery calls query in a transaction on a standby, or else on the primary. It can call it again after a standby's failure.
func (s *shard) runScanQuery(ctx context.Context, query func(context.Context, pgx.Tx) error) error {
	if err := s.connectReader(ctx); err != nil {
		return err
	}
	options := pgx.TxOptions{BeginQuery: fmt.Sprintf(beginScanSQL, s.state.Map.Throttle.WithDefaults().MaxSnapshotAge.Milliseconds())}
	return s.reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, options, func(tx pgx.Tx) error { return query(ctx, tx) })
	})
}

// lookUpRow returns the text that query selects on the primary, or "" without a row.
// If there is one and whileOpen is not nil, it calls that before the transaction ends.
func (s *shard) lookUpRow(ctx context.Context, query string, whileOpen func() error) (text string, err error) {
	if err := s.connectForLookups(ctx); err != nil {
		return "", err
	}
	tx, err := s.lookupConn.BeginTx(ctx, pgx.TxOptions{BeginQuery: beginLookupSQL})
	if err != nil {
		return "", err
	}
	if err = tx.QueryRow(ctx, query, queryMode).Scan(&text); errors.Is(err, pgx.ErrNoRows) {
		err = nil
	} else if err == nil && whileOpen != nil {
		err = whileOpen()
	}
	// A successful rollback proves that the session has kept its row lock until now.
	return text, errors.Join(err, tx.Rollback(ctx))
}

// shardSet has the shards of the current layout.
type shardSet struct {
	shardMap *shardmap.Map
	members  []*shard
}

func newShardSet(connector *postgres.Connector, state *shardmap.State) *shardSet {
	set := &shardSet{shardMap: state.Map}
	for index, name := range state.Map.Current.Shards {
		set.members = append(set.members, &shard{name: name, index: index, connector: connector, state: state})
	}
	return set
}

func (s *shardSet) findShard(name string) *shard {
	return s.members[slices.Index(s.shardMap.Current.Shards, name)]
}

// runOnAll calls run for all shards in parallel.
func (s *shardSet) runOnAll(ctx context.Context, run func(context.Context, *shard) error) error {
	return fanout.RunOnShards(ctx, s.shardMap.Current.Shards, func(ctx context.Context, name string) error {
		return run(ctx, s.findShard(name))
	})
}

func (s *shardSet) countScannedPrimaries() (primaryCount int) {
	for _, member := range s.members {
		if member.reader != nil && !member.reader.IsStandby {
			primaryCount++
		}
	}
	return primaryCount
}

func (s *shardSet) pauseAfterChunk(ctx context.Context, chunkDuration time.Duration) error {
	factor := standbyPauseFactor
	if s.countScannedPrimaries() > 0 {
		factor = primaryPauseFactor
	}
	return timeutil.Sleep(ctx, time.Duration(factor*float64(chunkDuration)))
}

func (s *shardSet) closeConnections(ctx context.Context) {
	fanout.RunOnAll(s.members, func(member *shard) {
		member.reader.Close(ctx)
		for _, conn := range []*pgx.Conn{member.lookupConn, member.adminConn} {
			if conn != nil {
				_ = conn.Close(ctx) // No transaction is open.
			}
		}
	})
}

// adjustChunkSize returns the size of the chunk after one of size that took duration.
func adjustChunkSize(size, maxSize int64, duration time.Duration) int64 {
	const maxGrowthFactor = 4
	factor := min(maxGrowthFactor, float64(targetChunkDuration)/float64(duration))
	return min(max(int64(factor*float64(size)), 1), maxSize)
}
