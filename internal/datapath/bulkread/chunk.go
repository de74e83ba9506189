package bulkread

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const codeQueryCanceled = "57014"

// EndOverdueChunksSQL ends the sessions whose chunk has exceeded its statement_timeout by 2 s. That timeout does not interrupt a write
// to the full socket of a suspended agent, and a Unix socket has no tcp_user_timeout. So another process must run this statement.
const EndOverdueChunksSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
	WHERE starts_with(application_name, '` + SessionName + `') AND wait_event = 'ClientWrite'
		AND query_start + substring(query FROM '^SET LOCAL statement_timeout = (\d{1,9});')::int * interval '1 ms' < now() - interval '2 s'`

var (
	// ErrRewritten means that the block numbers of a table have lost their meaning.
	ErrRewritten = errors.New("the table was rewritten during its scan")
	// ErrChunkTooLarge means that the halves of a chunk should be read instead.
	ErrChunkTooLarge = errors.New("the chunk is too large")
)

// Chunk is an interval of a table's heap blocks, which are the same on every replica.
type Chunk struct {
	// Relation is the table's quoted name, and FileNode its postgres.TableStorage.FileNode.
	Relation             string
	FileNode             uint32
	FirstBlock, EndBlock int64
	// FirstItem and EndItem select the items of a single block, unless EndItem is 0.
	FirstItem, EndItem int64
	// Condition is SQL that selects among the rows, or empty.
	Condition string
}

// CountBlocks returns the length of the interval.
func (c Chunk) CountBlocks() int64 { return c.EndBlock - c.FirstBlock }

// blockItemCount exceeds the highest item number of any heap block.
const blockItemCount = 2048

// CanSplit reports whether c can have several rows.
func (c Chunk) CanSplit() bool { return c.EndItem-c.FirstItem != 1 }

// splitInHalves divides the blocks of c, or the items of its only block.
func (c Chunk) splitInHalves() (first, second Chunk) {
	first, second = c, c
	if c.CountBlocks() > 1 {
		first.EndBlock = c.FirstBlock + c.CountBlocks()/2
		second.FirstBlock = first.EndBlock
		return first, second
	}
	second.EndItem = cmp.Or(c.EndItem, blockItemCount)
	// Rows with out-of-line values fill only the first items, and each attempt at all of them would time out.
	const maxFirstItemCount = 32
	first.EndItem = c.FirstItem + min((second.EndItem-c.FirstItem)/2, maxFirstItemCount)
	second.FirstItem = first.EndItem
	return first, second
}

func (c Chunk) formatCondition() string {
	endBlock := c.EndBlock
	if c.EndItem > 0 {
		endBlock = c.FirstBlock
	}
	return fmt.Sprintf("ctid >= '(%d,%d)' AND ctid < '(%d,%d)' AND (%s)", c.FirstBlock, c.FirstItem, endBlock, c.EndItem, cmp.Or(c.Condition, "true"))
}

// SplitUntilRead calls read with chunk and, if that returns ErrChunkTooLarge, recursively with its halves, down to single rows.
func SplitUntilRead(chunk Chunk, read func(Chunk) error) error {
	if err := read(chunk); !errors.Is(err, ErrChunkTooLarge) || !chunk.CanSplit() {
		return err
	}
	first, second := chunk.splitInHalves()
	if err := SplitUntilRead(first, read); err != nil {
		return err
	}
	return SplitUntilRead(second, read)
}

// RowFunc receives one row in binary COPY format. It may modify row, but must not retain it.
type RowFunc func(row []byte) error

// Write receives one CopyData message.
func (f RowFunc) Write(message []byte) (int, error) {
	row := bytes.TrimPrefix(message, []byte(change.CopyHeader))
	if string(row) == change.CopyTrailer {
		return len(message), nil
	}
	return len(message), f(row)
}

// ReadChunk passes selectList of each row of chunk to receive. If it returns nil, a failover
// loses no transaction that the rows reflect. Otherwise the caller must discard them.
func (s *Session) ReadChunk(ctx context.Context, chunk Chunk, selectList string, receive RowFunc) error {
	return s.ReadUnconfirmedChunk(ctx, chunk, selectList, receive, 0)
}

// ReadUnconfirmedChunk is ReadChunk with at most one commit of the primary in each barrierInterval.
// The guarantee of ReadChunk holds only after a later Shard.EmitBarrier.
func (s *Session) ReadUnconfirmedChunk(ctx context.Context, chunk Chunk, selectList string, receive RowFunc,
	barrierInterval time.Duration,
) error {
	startTime := time.Now()
	err := s.yieldToReplay(ctx)
	if err == nil {
		err = s.copyRows(ctx, chunk, selectList, receive)
	}
	if s.isTooOld.Load() {
		return ErrSnapshotTooOld
	} else if s.hasSnapshot { // The next snapshot should be of another server.
		s.shard.recordFailure(ctx, s.Server, startTime, err)
	}
	if err != nil || time.Since(s.barrierTime) < barrierInterval {
		return err
	}
	// On a primary, this also waits until the standbys have the pages that the scan logged by setting their hint bits.
	barrier, err := s.shard.EmitBarrier(ctx)
	s.lastBarrier, s.barrierTime = barrier, time.Now()
	return err
}

func (s *Session) copyRows(ctx context.Context, chunk Chunk, selectList string, receive RowFunc) error {
	statements := fmt.Sprintf("COPY (SELECT %s FROM ONLY %s WHERE %s) TO STDOUT (FORMAT binary)", selectList, chunk.Relation, chunk.formatCondition())
	maxAge := s.shard.GetMaxSnapshotAge()
	canSplit := !s.hasSnapshot && chunk.CanSplit()
	if canSplit {
		statements = fmt.Sprintf("SET LOCAL statement_timeout = %d; %s", maxAge.Milliseconds(), statements)
	} else if s.hasSnapshot {
		statements += "; " + releaseLocksSQL
	}
	copyCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var hasRows atomic.Bool
	if s.Server.IsStandby {
		go func() { cancel(s.watchProgress(copyCtx, &hasRows, maxAge+standbyTimeout)) }()
	}
	_, err := s.Conn.PgConn().CopyTo(copyCtx, RowFunc(func(row []byte) error {
		if !hasRows.Load() {
			hasRows.Store(true)
		}
		return receive(row)
	}), statements)
	if err != nil && copyCtx.Err() != nil {
		return context.Cause(copyCtx)
	}
	if canSplit && postgres.GetSQLState(err) == codeQueryCanceled {
		return ErrChunkTooLarge
	} else if err != nil {
		return err
	}
	var fileNode uint32
	err = s.Conn.QueryRow(copyCtx, "SELECT pg_relation_filenode($1::text::regclass)", chunk.Relation).Scan(&fileNode)
	if err == nil && fileNode != chunk.FileNode {
		return ErrRewritten
	}
	return err
}

// ReadStorage is postgres.ReadTableStorage. It returns ErrRewritten if the Session's snapshot is older than the table's file.
func (s *Session) ReadStorage(ctx context.Context, relation string) (postgres.TableStorage, error) {
	storage, err := postgres.ReadTableStorage(ctx, s.Conn, relation)
	if err == nil && storage.IsNewerThanSnapshot && s.hasSnapshot {
		err = ErrRewritten
	}
	return storage, err
}
