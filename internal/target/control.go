package target

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// OpenStream implements shufflepb.ShuffleServer.
func (a *Applier) OpenStream(_ context.Context, request *shufflepb.Stream) (*shufflepb.StreamState, error) {
	var tables map[int32]*shufflepb.TableProgress
	state, err := a.changeStream(request.GetSource(), func(batch *pgx.Batch) (func() error, error) {
		s, err := a.findStream(request)
		if err == nil && s.stage == shufflepb.StreamState_STAGE_COPYING && s.generation > 0 {
			tables, err = a.readCopyProgress(request.GetSource())
		}
		if err != nil || request.GetTerm() == s.term {
			return nil, err
		}
		batch.Queue("UPDATE pgrekey.stream SET term = $2 WHERE source = $1", request.GetSource(), request.GetTerm())
		return a.deferUpdate(request.GetSource(), func(s *stream) { s.term = request.GetTerm() }), nil
	})
	if err == nil {
		state.Tables = tables
	}
	return state, err
}

func (a *Applier) readCopyProgress(source string) (map[int32]*shufflepb.TableProgress, error) {
	rows, _ := a.tailSession.conn.Query(a.ctx, `SELECT table_index, file_node, lower(loaded), upper(loaded)
		FROM pgrekey.copy_progress, unnest(blocks) AS loaded WHERE source = $1 ORDER BY 1, 3`, source)
	tables := map[int32]*shufflepb.TableProgress{}
	var tableIndex int32
	var fileNode uint32
	var first, end int64
	_, err := pgx.ForEachRow(rows, []any{&tableIndex, &fileNode, &first, &end}, func() error {
		if tables[tableIndex] == nil {
			tables[tableIndex] = &shufflepb.TableProgress{FileNode: fileNode}
		}
		tables[tableIndex].LoadedBlocks = append(tables[tableIndex].LoadedBlocks, &shufflepb.BlockInterval{First: first, End: end})
		return nil
	})
	return tables, err
}

// BeginGeneration implements shufflepb.ShuffleServer.
func (a *Applier) BeginGeneration(_ context.Context, request *shufflepb.BeginGenerationRequest) (*shufflepb.StreamState, error) {
	source, generation, start := request.GetStream().GetSource(), request.GetStream().GetGeneration(), request.GetStart()
	// The loader has nothing of a source before its first generation, so only a later one has to exclude it.
	earlier, err := a.findStream(request.GetStream())
	isFirst := err == nil && earlier.generation == 0
	if !isFirst {
		a.loadMutex.RLock()
		defer a.loadMutex.RUnlock()
	}
	return a.changeStream(source, func(batch *pgx.Batch) (func() error, error) {
		s, err := a.findStream(request.GetStream())
		switch {
		case err != nil:
			return nil, err
		case generation == s.generation && start.GetPosition().GetLsn() == s.startLSN:
			return nil, nil
		case generation <= s.generation:
			return nil, fmt.Errorf("%w: generation %d is not above %d", shuffle.ErrStreamMismatch, generation, s.generation)
		case isFirst && s.generation > 0:
			return nil, errGenerationChanged
		}
		if err := a.resetStream(batch, request, s.generation > 0); err != nil {
			return nil, err
		}
		if !isFirst {
			a.isDrainedForDDL = false
			return func() error { return a.loadState(a.ctx) }, nil
		}
		return a.deferUpdate(source, func(s *stream) {
			*s = stream{
				term: s.term, generation: generation, stage: shufflepb.StreamState_STAGE_COPYING,
				startLSN: start.GetPosition().GetLsn(), copiedRanges: request.GetCopiedRanges(),
				watermark: &shufflepb.Watermark{SystemId: start.GetSystemId(), Timeline: start.GetTimeline(), Position: &shufflepb.Position{Lsn: start.GetPosition().GetLsn()}},
			}
		}), nil
	})
}

// resetStream records a new generation and deletes what earlier ones delivered for its ranges.
func (a *Applier) resetStream(batch *pgx.Batch, request *shufflepb.BeginGenerationRequest, hasEarlierGeneration bool) error {
	source, start, conn := request.GetStream().GetSource(), request.GetStart(), a.tailSession.conn
	ranges := shardmap.RangeSet(request.GetCopiedRanges())
	if ranges.CountRanges() > 0 {
		owned, err := fence.ReadOwnedRanges(a.ctx, conn, a.Schema.RangeLayout.ID)
		if err != nil {
			return err
		}
		if ranges.Subtract(owned).CountRanges() != ranges.CountRanges() {
			return fmt.Errorf("%w: the destination owns a range of the snapshot", shuffle.ErrStreamMismatch)
		}
	}
	batch.Queue(`UPDATE pgrekey.stream SET generation = $2, stage = $3, copied_ranges = $4, system_id = $5, timeline = $6, start_lsn = $7, lsn = $7, ordinal = 0
		WHERE source = $1`, source, request.GetStream().GetGeneration(), int32(shufflepb.StreamState_STAGE_COPYING), []byte(ranges),
		start.GetSystemId(), start.GetTimeline(), start.GetPosition().GetLsn())
	if !hasEarlierGeneration {
		return nil
	}
	batch.Queue("DELETE FROM pgrekey.copy_progress WHERE source = $1", source)
	batch.Queue("DELETE FROM pgrekey.inbox WHERE source = $1", source)
	if ranges.CountRanges() == 0 {
		return nil
	}
	for _, table := range a.Schema.Tables {
		condition := fence.FormatPlacementCondition(a.Schema.PeerLayout, source, table.QuotedName, "") +
			" AND " + fence.FormatMembershipCondition(ranges, a.formatRangeExpression(table))
		if _, err := conn.Exec(a.ctx, fmt.Sprintf("DELETE FROM ONLY %s WHERE %s; DELETE FROM %s WHERE %[2]s", table.QuotedName, condition, table.FormatParkedName())); err != nil {
			return err
		}
	}
	return nil
}

// FinishCopy implements shufflepb.ShuffleServer.
func (a *Applier) FinishCopy(_ context.Context, request *shufflepb.Stream) (*shufflepb.StreamState, error) {
	return a.changeStream(request.GetSource(), func(batch *pgx.Batch) (func() error, error) {
		s, err := a.findGeneration(request)
		if err != nil || s.stage != shufflepb.StreamState_STAGE_COPYING {
			return nil, err
		}
		const next = shufflepb.StreamState_STAGE_DRAINING
		batch.Queue("UPDATE pgrekey.stream SET stage = $2 WHERE source = $1", request.GetSource(), int32(next))
		return a.deferUpdate(request.GetSource(), func(s *stream) {
			s.stage = next
			select {
			case a.copyFinished <- struct{}{}:
			default:
			}
		}), nil
	})
}
