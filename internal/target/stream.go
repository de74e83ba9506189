package target

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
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
		state.DrainingChangeCount = a.countDrainingChanges()
	}
	return state
}

func (a *Applier) formatRangeExpression(table *change.Table) string {
	layout := a.Schema.RangeLayout
	return fence.FormatRangeExpression(layout, layout.TableKeys[table.QuotedName].FormatIDExpression(""))
}
