package applier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	beginLoadSQL = "BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL backend_flush_after = '" + postgres.BulkFlushSize + "'"
	// A table with indexes can have writers.
	beginIndexedLoadSQL = beginLoadSQL + "; SET LOCAL lock_timeout = '" + applyLockTimeout + "'"

	// $7 and $8 are the block of some items, or the items of some blocks. Blocks without rows replace their items.
	claimSQL = `INSERT INTO pgrekey.copy_progress AS loaded VALUES ($1, $2, $3, int8multirange(int8range($4, $5)), $6)
		ON CONFLICT (source, table_index) DO UPDATE
		SET blocks = loaded.blocks + excluded.blocks - int8multirange(int8range($7, $8)),
			byte_count = loaded.byte_count + excluded.byte_count
		WHERE NOT loaded.blocks && excluded.blocks AND loaded.file_node = excluded.file_node
			AND (NOT loaded.blocks && int8range($7, $8) OR $4 >= 0 AND $6 = 0)`
	// completeBlockSQL replaces the items from $3 to $4 with their block $5, if all are loaded.
	completeBlockSQL = `UPDATE pgrekey.copy_progress
		SET blocks = blocks - int8multirange(int8range($3, $4)) + int8multirange(int8range($5, $5, '[]'))
		WHERE source = $1 AND table_index = $2 AND blocks @> int8range($3, $4)`
	isLoadedQuery = `SELECT file_node = $3 AND (blocks @> int8range($4, $5) OR $4 < 0 AND blocks @> $6::bigint)
		FROM pgrekey.copy_progress WHERE source = $1 AND table_index = $2`
)

var errAlreadyLoaded = errors.New("the batch has blocks that are already loaded")

// loadBatch is one transaction of the loader.
//
// Concurrent batches update the same rows of pgrekey.copy_progress. To hold their locks briefly, a batch
// claims its blocks last and commits without waiting for the disk. A barrier in the same session then makes it durable.
type loadBatch struct {
	*loader
	session *session
	// requests is in the order of the locks.
	requests []loadPart
	// claimsFirst is set if a request turns out to be a repetition, and isParking if a unique index must not see the rows.
	claimsFirst, isParking bool
	// claimed has the requests whose blocks were not loaded before.
	claimed []*shufflepb.LoadRowsRequest
}

// loadPart is one of the requests that call has merged.
type loadPart struct {
	call    *loadCall
	request *shufflepb.LoadRowsRequest
}

func newLoadBatch(l *loader, s *session, calls []*loadCall) *loadBatch {
	var parts []loadPart
	for _, next := range calls {
		for _, request := range next.request.ListParts() {
			parts = append(parts, loadPart{call: next, request: request})
		}
	}
	slices.SortStableFunc(parts, func(left, right loadPart) int {
		return cmp.Or(cmp.Compare(left.request.GetStream().GetSource(), right.request.GetStream().GetSource()),
			cmp.Compare(left.request.GetTableIndex(), right.request.GetTableIndex()))
	})
	isParking := l.builder.hasIndexes.Load() &&
		slices.ContainsFunc(parts, func(next loadPart) bool { return l.Schema.Tables[next.request.GetTableIndex()].HasDeferrableIndex() })
	return &loadBatch{loader: l, session: s, requests: parts, isParking: isParking}
}

func (b *loadBatch) commitRows(ctx context.Context) error {
	for {
		err := b.exemptions.commitWithExemptions(ctx, b.session, func() error { return b.runTransaction(ctx) })
		switch {
		case err == nil:
			return b.finishCommit(ctx)
		case errors.Is(err, errAlreadyLoaded):
			b.claimsFirst = true
		case (isConflict(err) || isSizeLimitError(err)) && !b.isParking:
			b.isParking = true
		default:
			return err
		}
	}
}

func (b *loadBatch) runTransaction(ctx context.Context) error {
	options := pgx.TxOptions{BeginQuery: beginLoadSQL}
	if b.builder.hasIndexes.Load() {
		options.BeginQuery = beginIndexedLoadSQL
	}
	return pgx.BeginTxFunc(ctx, b.session.conn, options, func(pgx.Tx) error {
		if b.claimsFirst {
			if err := b.claimBlocks(ctx); err != nil {
				return err
			}
			return b.storeRows(ctx, b.claimed)
		}
		requests := make([]*shufflepb.LoadRowsRequest, len(b.requests))
		for index, next := range b.requests {
			requests[index] = next.request
		}
		if err := b.storeRows(ctx, requests); err != nil {
			return err
		}
		if err := b.claimBlocks(ctx); err != nil || len(b.claimed) == len(requests) {
			return err
		}
		return errAlreadyLoaded
	})
}

func (b *loadBatch) finishCommit(ctx context.Context) error {
	if _, err := fence.EmitBarrier(ctx, b.session.conn); err != nil {
		return err
	}
	if b.isParking {
		b.changes.recordParkedRows()
	}
	for _, request := range b.claimed {
		b.vacuum.recordLoad(b.Schema.Tables[request.GetTableIndex()].QuotedName, len(request.GetRows()))
		b.streams.updateStream(request.GetStream().GetSource(), func(s *stream) {
			s.copiedBytes += int64(request.CountRowBytes())
			s.inboxChangeCount += int64(len(request.GetRecentRows()))
		})
	}
	failpoint.Reach("chunk-committed")
	return nil
}

// claimBlocks records the blocks of the requests as loaded, and sets claimed.
func (b *loadBatch) claimBlocks(ctx context.Context) error {
	statements := &pgx.Batch{}
	b.claimed = nil
	for _, next := range b.requests {
		request, blocks := next.request, next.request.GetBlocks()
		arguments := []any{request.GetStream().GetSource(), request.GetTableIndex(), request.GetFileNode(), blocks.GetFirst(), blocks.GetEnd()}
		counterpart := blocks.GetItems()
		if blocks.IsItems() {
			counterpart = blocks.GetBlock()
		}
		claimArguments := append(slices.Clone(arguments), request.CountRowBytes(), counterpart.GetFirst(), counterpart.GetEnd())
		statements.Queue(claimSQL, claimArguments...).Exec(func(tag pgconn.CommandTag) error {
			if tag.RowsAffected() == 1 {
				b.claimed = append(b.claimed, request)
			}
			return nil
		})
		if blocks.IsItems() {
			items := counterpart.GetItems()
			statements.Queue(completeBlockSQL, arguments[0], arguments[1], items.GetFirst(), items.GetEnd(), counterpart.GetFirst())
		}
		if !b.claimsFirst {
			continue
		}
		statements.Queue(isLoadedQuery, append(arguments, counterpart.GetFirst())...).QueryRow(func(row pgx.Row) error {
			var isLoaded bool
			err := row.Scan(&isLoaded)
			if !isLoaded {
				next.call.err = fmt.Errorf("%w: an earlier request loaded a part of blocks %d to %d",
					shuffle.ErrStreamMismatch, blocks.GetFirst(), blocks.GetEnd())
			}
			return err
		})
	}
	return b.session.conn.SendBatch(ctx, statements).Close()
}

// storeRows copies the rows of requests, and puts their recent rows at the front of the inbox.
func (b *loadBatch) storeRows(ctx context.Context, requests []*shufflepb.LoadRowsRequest) error {
	piecesByTable, statements := make([][][]byte, len(b.Schema.Tables)), &pgx.Batch{}
	for _, request := range requests {
		if len(request.GetRows()) > 0 {
			piecesByTable[request.GetTableIndex()] = append(piecesByTable[request.GetTableIndex()], request.GetRows())
		}
		if recentRows := request.GetRecentRows(); len(recentRows) > 0 {
			queueInboxRow(statements, request.GetStream(), recentRows, true)
		}
	}
	for tableIndex, pieces := range piecesByTable {
		if len(pieces) == 0 {
			continue
		}
		if err := b.session.storePieces(ctx, b.Schema.Tables[tableIndex], pieces, b.isParking); err != nil {
			return wrapWriteError(b.Schema, err, tableIndex)
		}
	}
	if statements.Len() == 0 {
		return nil
	}
	return b.session.conn.SendBatch(ctx, statements).Close()
}
