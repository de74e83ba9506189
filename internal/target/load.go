package target

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/failpoint"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// A commit costs three flushes and several round trips whatever its size, so the loader starts one only every
// loadSpacingFactor times its fastest. Larger batches would be bursts of WAL that the application's commits queue behind.
const (
	loadSpacingFactor = 8
	maxLoadSpacing    = 100 * time.Millisecond
	maxLoadBytes      = 8 << 20
)

// LoadRows implements shufflepb.ShuffleServer.
func (a *Applier) LoadRows(ctx context.Context, request *shufflepb.LoadRowsRequest) (*shufflepb.LoadRowsResponse, error) {
	if tableIndex := int(request.GetTableIndex()); tableIndex < 0 || tableIndex >= len(a.Schema.Tables) {
		return nil, fmt.Errorf("%w: table index %d does not exist", shuffle.ErrStreamMismatch, tableIndex)
	}
	return &shufflepb.LoadRowsResponse{}, submitCall(ctx, a, a.pieces, request)
}

// runLoader merges the waiting rows of all sources into large COPY statements,
// and between them takes the streams whose copy is complete toward streaming.
func (a *Applier) runLoader(ctx context.Context) error {
	var vacuum loadVacuum
	var startTime time.Time
	spacing := maxLoadSpacing
	for {
		hasMoreSteps, err := a.runCatchUpStep(ctx)
		if err != nil {
			return err
		}
		wake := a.copyFinished
		if hasMoreSteps {
			wake = make(chan struct{})
			close(wake)
		}
		select {
		case first := <-a.pieces:
			calls := a.collectPieces(first, startTime.Add(spacing))
			startTime = time.Now()
			if err := a.commitPieces(ctx, calls); err != nil {
				return fmt.Errorf("load rows: %w", err)
			}
			spacing = min(spacing, loadSpacingFactor*time.Since(startTime))
			failpoint.Reach("chunk-committed")
			completeCalls(calls)
			if err := vacuum.recordLoad(ctx, a, calls); err != nil {
				return fmt.Errorf("freeze the loaded rows: %w", err)
			}
		case <-wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// collectPieces returns first and the pieces that arrive until deadline, up to about maxLoadBytes.
func (a *Applier) collectPieces(first *call[*shufflepb.LoadRowsRequest], deadline time.Time) []*call[*shufflepb.LoadRowsRequest] {
	calls, timeout := []*call[*shufflepb.LoadRowsRequest]{first}, time.After(time.Until(deadline))
	for byteCount := len(first.request.GetRows()); byteCount < maxLoadBytes; {
		var next *call[*shufflepb.LoadRowsRequest]
		select {
		case next = <-a.pieces: // A waiting piece goes before the timeout.
		default:
			select {
			case next = <-a.pieces:
			case <-timeout:
				return calls
			}
		}
		calls, byteCount = append(calls, next), byteCount+len(next.request.GetRows())
	}
	return calls
}

// isResynchronizing reports whether the loaded rows go to tables that have indexes, which the first backfill's do not.
func (a *Applier) isResynchronizing() bool {
	statement, isPending := a.getPendingStatement()
	return !isPending || statement.Ordinal > 1
}

func (a *Applier) commitPieces(ctx context.Context, calls []*call[*shufflepb.LoadRowsRequest]) error {
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	var byteCount int64
	commit := func(isParking bool) error {
		return a.loadSession.runTransaction(ctx, func() error {
			piecesByTable, err := a.claimBlocks(ctx, calls)
			if err == nil {
				byteCount, err = a.copyPieces(ctx, piecesByTable, isParking)
			}
			return err
		})
	}
	isParking := a.isResynchronizing() && slices.ContainsFunc(calls, func(next *call[*shufflepb.LoadRowsRequest]) bool {
		return a.Schema.Tables[next.request.GetTableIndex()].HasDeferrableIndex()
	})
	err := commit(isParking)
	if isConflict(err) {
		isParking, err = true, commit(true)
	}
	if isParking {
		a.recordParkedRows()
	}
	if err == nil {
		a.copiedBytes.Add(byteCount)
	}
	return err
}

// claimBlocks records the blocks of calls as loaded, and returns the rows of those that were not loaded before, by table.
func (a *Applier) claimBlocks(ctx context.Context, calls []*call[*shufflepb.LoadRowsRequest]) ([][][]byte, error) {
	piecesByTable := make([][][]byte, len(a.Schema.Tables))
	batch := &pgx.Batch{}
	for _, next := range calls {
		request := next.request
		var s stream
		if s, next.err = a.findGeneration(request.GetStream()); next.err == nil && s.stage != shufflepb.StreamState_STAGE_COPYING {
			next.err = fmt.Errorf("%w: the copy is already complete", shuffle.ErrStreamMismatch)
		}
		if next.err != nil {
			continue
		}
		arguments := []any{request.GetStream().GetSource(), request.GetTableIndex(), request.GetFileNode(), request.GetBlocks().GetFirst(), request.GetBlocks().GetEnd()}
		batch.Queue(`INSERT INTO pgrekey.copy_progress AS loaded VALUES ($1, $2, $3, int8multirange(int8range($4, $5)), $6)
			ON CONFLICT (source, table_index) DO UPDATE SET blocks = loaded.blocks + excluded.blocks, byte_count = loaded.byte_count + excluded.byte_count
			WHERE NOT loaded.blocks && excluded.blocks AND loaded.file_node = excluded.file_node`, append(arguments, len(request.GetRows()))...).
			Exec(func(tag pgconn.CommandTag) error {
				if tag.RowsAffected() == 1 && len(request.GetRows()) > 0 {
					piecesByTable[request.GetTableIndex()] = append(piecesByTable[request.GetTableIndex()], request.GetRows())
				}
				return nil
			})
		batch.Queue("SELECT file_node = $3 AND blocks @> int8range($4, $5) FROM pgrekey.copy_progress WHERE source = $1 AND table_index = $2", arguments...).
			QueryRow(func(row pgx.Row) error {
				var isLoaded bool
				err := row.Scan(&isLoaded)
				if !isLoaded {
					next.err = fmt.Errorf("%w: an earlier reader loaded a part of the blocks", shuffle.ErrStreamMismatch)
				}
				return err
			})
	}
	return piecesByTable, a.loadSession.conn.SendBatch(ctx, batch).Close()
}

func (a *Applier) copyPieces(ctx context.Context, piecesByTable [][][]byte, isParking bool) (byteCount int64, err error) {
	for tableIndex, pieces := range piecesByTable {
		if len(pieces) == 0 {
			continue
		}
		readers := []io.Reader{strings.NewReader(change.CopyHeader)}
		for _, piece := range pieces {
			readers, byteCount = append(readers, bytes.NewReader(piece)), byteCount+int64(len(piece))
		}
		table := a.Schema.Tables[tableIndex]
		relation := table.QuotedName
		if isParking {
			relation = table.FormatParkedName()
		}
		_, err := a.loadSession.conn.PgConn().CopyFrom(ctx, io.MultiReader(append(readers, strings.NewReader(change.CopyTrailer))...),
			fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", relation, table.FormatColumnList()))
		if err != nil {
			return 0, err
		}
	}
	return byteCount, nil
}
