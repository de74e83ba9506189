package bulkread

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const codeQueryCanceled = "57014"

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
	// Condition is SQL that selects among the rows, or empty.
	Condition string
}

// CountBlocks returns the length of the interval.
func (c Chunk) CountBlocks() int64 { return c.EndBlock - c.FirstBlock }

// SplitUntilRead calls read with chunk and, if that returns ErrChunkTooLarge, recursively with its halves.
func SplitUntilRead(chunk Chunk, read func(Chunk) error) error {
	if err := read(chunk); !errors.Is(err, ErrChunkTooLarge) || chunk.CountBlocks() == 1 {
		return err
	}
	first, second := chunk, chunk
	first.EndBlock = chunk.FirstBlock + chunk.CountBlocks()/2
	second.FirstBlock = first.EndBlock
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
	// The scan competes with replay for the disk, and a replay backlog would delay a failover.
	if err := s.waitForReplay(ctx, s.lastBarrier); err != nil {
		return err
	}
	if err := s.copyRows(ctx, chunk, selectList, receive); err != nil || time.Since(s.barrierTime) < barrierInterval {
		return err
	}
	// On a primary, this also waits until the standbys have the pages that the scan logged by setting their hint bits.
	barrier, err := s.shard.EmitBarrier(ctx)
	s.lastBarrier, s.barrierTime = barrier, time.Now()
	return err
}

func (s *Session) copyRows(ctx context.Context, chunk Chunk, selectList string, receive RowFunc) error {
	statements := fmt.Sprintf("COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)' AND (%s)) TO STDOUT (FORMAT binary)",
		selectList, chunk.Relation, chunk.FirstBlock, chunk.EndBlock, cmp.Or(chunk.Condition, "true"))
	maxAge := s.shard.GetMaxSnapshotAge()
	canSplit := !s.hasSnapshot && chunk.CountBlocks() > 1
	if canSplit {
		statements = fmt.Sprintf("SET LOCAL statement_timeout = %d; %s", maxAge.Milliseconds(), statements)
	} else if s.hasSnapshot {
		statements += "; " + releaseLocksSQL
	}
	if s.Server.IsStandby {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxAge+standbyTimeout)
		defer cancel()
	}
	_, err := s.Conn.PgConn().CopyTo(ctx, receive, statements)
	if canSplit && postgres.GetSQLState(err) == codeQueryCanceled {
		return ErrChunkTooLarge
	} else if err != nil {
		return err
	}
	var fileNode uint32
	err = s.Conn.QueryRow(ctx, "SELECT pg_relation_filenode($1::text::regclass)", chunk.Relation).Scan(&fileNode)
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
