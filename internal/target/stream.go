package target

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// stream mirrors one row of pgrekey.stream.
type stream struct {
	term, generation int64
	stage            shufflepb.StreamState_Stage
	startLSN         uint64
	copiedRanges     []byte
	watermark        *shufflepb.Watermark
	// idleWatermark is a later watermark with no change in between, which the next commit records, or nil.
	idleWatermark *shufflepb.Watermark
	// inboxChangeCount is the number of the source's changes in the inbox.
	inboxChangeCount int64
}

func (s *stream) getPosition() change.Position { return s.watermark.GetPosition().Decode() }

// loadState reads the streams, the pending statements and the copied bytes.
func (a *Applier) loadState(ctx context.Context) error {
	streams := map[string]*stream{}
	var pendingDDL []pendingStatement
	var copiedBytes int64
	batch := &pgx.Batch{}
	batch.Queue(`SELECT source, term, generation, stage, start_lsn, copied_ranges, system_id, timeline, lsn, ordinal, coalesce(change_count, 0)
		FROM pgrekey.stream LEFT JOIN (SELECT source, sum(change_count) AS change_count FROM pgrekey.inbox GROUP BY 1) AS stored USING (source)`).
		Query(func(rows pgx.Rows) error {
			for rows.Next() {
				var source string
				s := &stream{watermark: &shufflepb.Watermark{Position: &shufflepb.Position{}}}
				if err := rows.Scan(&source, &s.term, &s.generation, (*int32)(&s.stage), &s.startLSN, &s.copiedRanges,
					&s.watermark.SystemId, &s.watermark.Timeline, &s.watermark.Position.Lsn, &s.watermark.Position.Ordinal, &s.inboxChangeCount); err != nil {
					return err
				}
				streams[source] = s
			}
			return rows.Err()
		})
	batch.Queue("SELECT ordinal, is_index, statement FROM pgrekey.pending_ddl ORDER BY ordinal").Query(func(rows pgx.Rows) (err error) {
		pendingDDL, err = pgx.CollectRows(rows, pgx.RowToStructByPos[pendingStatement])
		return err
	})
	batch.Queue("SELECT coalesce(sum(byte_count), 0)::bigint FROM pgrekey.copy_progress").QueryRow(func(row pgx.Row) error { return row.Scan(&copiedBytes) })
	if err := a.tailSession.conn.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	a.copiedBytes.Store(copiedBytes)
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	a.streams, a.pendingDDL = streams, pendingDDL
	return nil
}

// findStream returns a copy of the stream of a request, unless a later term has opened it.
func (a *Applier) findStream(request *shufflepb.Stream) (stream, error) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	s := a.streams[request.GetSource()]
	if s == nil {
		return stream{}, fmt.Errorf("%w: shard %s is not a source", shuffle.ErrStreamMismatch, request.GetSource())
	}
	if request.GetTerm() < s.term {
		return stream{}, fmt.Errorf("%w: term %d is below %d", shuffle.ErrStreamMismatch, request.GetTerm(), s.term)
	}
	return *s, nil
}

// findGeneration is findStream for a request that belongs to the stream's current generation.
func (a *Applier) findGeneration(request *shufflepb.Stream) (stream, error) {
	s, err := a.findStream(request)
	if err == nil && request.GetGeneration() != s.generation {
		err = fmt.Errorf("%w: generation %d is not %d", shuffle.ErrStreamMismatch, request.GetGeneration(), s.generation)
	}
	return s, err
}

func (a *Applier) updateStream(source string, update func(*stream)) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	update(a.streams[source])
}

// describeStream returns the reply to a request that has taken effect.
func (a *Applier) describeStream(source string) *shufflepb.StreamState {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	s := a.streams[source]
	state := &shufflepb.StreamState{
		Generation: s.generation, Stage: s.stage, Watermark: s.watermark, CopiedRanges: s.copiedRanges,
		ParkedRanges: a.parkedRanges, InboxChangeCount: s.inboxChangeCount,
	}
	if s.stage == shufflepb.StreamState_STAGE_DRAINING && a.isDraining.Load() {
		for _, other := range a.streams {
			if other.stage == s.stage {
				state.DrainingChangeCount += other.inboxChangeCount
			}
		}
	}
	return state
}

// changeStream runs one of the rare requests that change a stream, on the tail
// session. After a database error the mirror may be wrong, so the Applier stops.
func (a *Applier) changeStream(source string, run func() error) (*shufflepb.StreamState, error) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.checkRunning(); err != nil {
		return nil, err
	}
	if err := run(); err != nil {
		if !errors.Is(err, shuffle.ErrStreamMismatch) {
			a.fail(err)
		}
		return nil, err
	}
	return a.describeStream(source), nil
}

// OpenStream implements shufflepb.ShuffleServer.
func (a *Applier) OpenStream(_ context.Context, request *shufflepb.Stream) (*shufflepb.StreamState, error) {
	var tables map[int32]*shufflepb.TableProgress
	state, err := a.changeStream(request.GetSource(), func() error {
		s, err := a.findStream(request)
		if err != nil {
			return err
		}
		if request.GetTerm() > s.term {
			if err := a.tailSession.executeDurably(a.ctx, "UPDATE pgrekey.stream SET term = $2 WHERE source = $1", request.GetSource(), request.GetTerm()); err != nil {
				return err
			}
			a.updateStream(request.GetSource(), func(s *stream) { s.term = request.GetTerm() })
		}
		if s.stage == shufflepb.StreamState_STAGE_COPYING && s.generation > 0 {
			tables, err = a.readCopyProgress(request.GetSource())
		}
		return err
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
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	source, generation := request.GetStream().GetSource(), request.GetStream().GetGeneration()
	return a.changeStream(source, func() error {
		s, err := a.findStream(request.GetStream())
		switch {
		case err != nil:
			return err
		case generation == s.generation && request.GetStart().GetPosition().GetLsn() == s.startLSN:
			return nil
		case generation <= s.generation:
			return fmt.Errorf("%w: generation %d is not above %d", shuffle.ErrStreamMismatch, generation, s.generation)
		}
		if err := a.tailSession.runTransaction(a.ctx, func() error { return a.resetStream(request, s.generation > 0) }); err != nil {
			return err
		}
		a.isDrainedForDDL = false
		return a.loadState(a.ctx)
	})
}

// resetStream records a new generation and deletes what earlier ones delivered for its ranges.
func (a *Applier) resetStream(request *shufflepb.BeginGenerationRequest, hasEarlierGeneration bool) error {
	source, start, conn := request.GetStream().GetSource(), request.GetStart(), a.tailSession.conn
	ranges := shardmap.RangeSet(request.GetCopiedRanges())
	owned, err := fence.ReadOwnedRanges(a.ctx, conn, a.Schema.RangeLayout.ID)
	if err != nil {
		return err
	}
	if ranges.Subtract(owned).CountRanges() != ranges.CountRanges() {
		return fmt.Errorf("%w: the destination owns a range of the snapshot", shuffle.ErrStreamMismatch)
	}
	batch := &pgx.Batch{}
	batch.Queue(`UPDATE pgrekey.stream SET generation = $2, stage = $3, copied_ranges = $4, system_id = $5, timeline = $6, start_lsn = $7, lsn = $7, ordinal = 0
		WHERE source = $1`, source, request.GetStream().GetGeneration(), int32(shufflepb.StreamState_STAGE_COPYING), []byte(ranges),
		start.GetSystemId(), start.GetTimeline(), start.GetPosition().GetLsn())
	batch.Queue("DELETE FROM pgrekey.copy_progress WHERE source = $1", source)
	batch.Queue("DELETE FROM pgrekey.inbox WHERE source = $1", source)
	if err := conn.SendBatch(a.ctx, batch).Close(); err != nil || !hasEarlierGeneration || ranges.CountRanges() == 0 {
		return err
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

func (a *Applier) formatRangeExpression(table *change.Table) string {
	layout := a.Schema.RangeLayout
	return fence.FormatRangeExpression(layout, layout.TableKeys[table.QuotedName].FormatIDExpression(""))
}

// FinishCopy implements shufflepb.ShuffleServer.
func (a *Applier) FinishCopy(_ context.Context, request *shufflepb.Stream) (*shufflepb.StreamState, error) {
	return a.changeStream(request.GetSource(), func() error {
		s, err := a.findGeneration(request)
		if err != nil || s.stage != shufflepb.StreamState_STAGE_COPYING {
			return err
		}
		const next = shufflepb.StreamState_STAGE_DRAINING
		if err := a.tailSession.executeDurably(a.ctx, "UPDATE pgrekey.stream SET stage = $2 WHERE source = $1", request.GetSource(), int32(next)); err != nil {
			return err
		}
		a.updateStream(request.GetSource(), func(s *stream) { s.stage = next })
		select {
		case a.copyFinished <- struct{}{}:
		default:
		}
		return nil
	})
}
