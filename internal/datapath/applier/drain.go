package applier

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

// One transaction drains at most this much of the inbox. The changes of streaming sources wait for it, so then it is smaller.
const (
	maxDrainRowCount                   = 4096
	maxDrainBytes, maxSharedDrainBytes = 8 << 20, 1 << 20
)

const inboxQuery = `SELECT id, source, byte_count, changes FROM (
    SELECT *, sum(byte_count) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING) - byte_count AS preceding_bytes
    FROM pgrekey.inbox WHERE source = ANY ($1) ORDER BY id LIMIT $2) AS oldest
WHERE preceding_bytes < $3 ORDER BY id`

// errDrainInterrupted refuses fetched rows whose generation may have ended. Otherwise their changes are still in the inbox.
var errDrainInterrupted = errors.New("the stream is not draining")

// drainer applies the inbox in the order of arrival. A source whose rows are being fetched falls behind the others.
// Only the goroutine of Applier.runCatchUp uses its fields.
type drainer struct {
	*environment
	tail *tailWriter
	// calls has the fetched rows.
	calls callQueue[*inboxBatch]
	// isFetching is by source.
	isFetching map[string]bool
	// lastChangeCount is the number of changes that the last transaction has read.
	lastChangeCount int64
}

// inboxBatch has the rows of the inbox that are deleted when its delivery is complete.
type inboxBatch struct {
	*delivery
	generation  int64
	rowIDs      []int64
	changeCount int64
}

// drainRound is one transaction of a drainer.
type drainRound struct {
	// streams has the draining streams, by source. The round holds their sourceLock.generation.
	streams map[string]stream
	// readSources has those of them that are not fetching, and changeCount their changes in the inbox.
	readSources []string
	changeCount int64
	batches     []*inboxBatch
	// isExhaustive is true if batches has all rows of readSources.
	isExhaustive bool
	// isStreaming has the sources whose streaming stage the commit starts.
	isStreaming map[string]bool
}

func newDrainer(e *environment, tail *tailWriter) *drainer {
	return &drainer{environment: e, tail: tail, calls: make(callQueue[*inboxBatch]), isFetching: map[string]bool{}}
}

// drainInbox applies the oldest changes and those of calls, and reports whether it has left none except
// those that wait for a fetch. If canStream is true, this or a later call then starts the streaming stage.
func (d *drainer) drainInbox(ctx context.Context, calls []*call[*inboxBatch], canStream bool) (isExhaustive bool, err error) {
	round := d.lockStreams()
	defer func() {
		for source := range round.streams {
			d.sourceLocks[source].generation.RUnlock()
		}
	}()
	calls = d.calls.appendWaitingCalls(calls)
	for _, next := range calls {
		if batch := next.request; round.streams[batch.source].generation == batch.generation {
			round.batches = append(round.batches, batch)
		} else {
			next.err = errDrainInterrupted
			delete(d.isFetching, batch.source)
		}
	}
	d.streams.setDraining(true)
	if err := d.sessions.runWithSession(ctx, func(s *session) error { return d.commitRound(ctx, s, round, canStream) }); err != nil {
		return false, err
	}
	completeCalls(calls)
	isExhaustive = round.isExhaustive && len(calls) == 0 // The later changes of their sources were not read.
	d.streams.setDraining(!isExhaustive || len(d.isFetching) > 0)
	return isExhaustive, nil
}

// lockStreams omits a stream whose generation is about to end.
func (d *drainer) lockStreams() *drainRound {
	round := &drainRound{streams: map[string]stream{}}
	for source, s := range d.streams.selectDraining() {
		lock := &d.sourceLocks[source].generation
		if !lock.TryRLock() {
			continue
		}
		if locked, err := d.streams.findStream(source); err != nil || locked.generation != s.generation {
			lock.RUnlock()
			continue
		}
		round.streams[source] = s
		if !d.isFetching[source] {
			round.readSources, round.changeCount = append(round.readSources, source), round.changeCount+s.inboxChangeCount
		}
	}
	return round
}

func (d *drainer) commitRound(ctx context.Context, s *session, round *drainRound, canStream bool) error {
	// The tail keeps filling the inbox, except during a transaction that is likely to be the last.
	canStream = canStream && len(round.readSources) > 0 && round.changeCount <= d.lastChangeCount
	if canStream {
		d.tail.mutex.Lock()
		defer d.tail.mutex.Unlock()
	}
	err := d.readInbox(ctx, s, round)
	if err == nil {
		deliveries := make([]*delivery, len(round.batches))
		for index, batch := range round.batches {
			deliveries[index] = batch.delivery
		}
		err = d.tail.changes.commitDeliveries(ctx, s, deliveries, func() error { return round.recordProgress(ctx, s, canStream) })
	}
	if err != nil {
		return err
	}
	for source := range round.isStreaming {
		d.streams.updateStream(source, func(s *stream) { s.stage = stageStreaming })
	}
	for _, batch := range round.batches {
		d.finishBatch(batch)
	}
	return nil
}

// readInbox adds a batch of each source with changes among the oldest to round.
func (d *drainer) readInbox(ctx context.Context, s *session, round *drainRound) error {
	maxBytes := maxDrainBytes
	if d.streams.hasStreamingSource() {
		maxBytes = maxSharedDrainBytes
	}
	var inboxRows []inboxRow
	statements := &pgx.Batch{}
	statements.Queue("SELECT set_config('enable_seqscan', 'off', true)")
	statements.Queue(inboxQuery, round.readSources, maxDrainRowCount, maxBytes).Query(func(rows pgx.Rows) (err error) {
		inboxRows, err = pgx.CollectRows(rows, pgx.RowToStructByPos[inboxRow])
		return err
	})
	if len(round.readSources) > 0 {
		if err := s.conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	rowsBySource, byteCount := map[string][]inboxRow{}, 0
	for _, row := range inboxRows {
		if byteCount >= maxBytes {
			break
		}
		rowsBySource[row.Source] = append(rowsBySource[row.Source], row)
		byteCount += max(row.ByteCount, int(d.Schema.Weigh(row.Changes...)))
	}
	round.isExhaustive, d.lastChangeCount = len(inboxRows) < maxDrainRowCount && byteCount < maxBytes, 0
	for source, rows := range rowsBySource {
		batch, err := decodeInboxRows(d.Schema, round.streams[source].generation, rows)
		if err != nil {
			return err
		}
		round.batches, d.lastChangeCount = append(round.batches, batch), d.lastChangeCount+batch.changeCount
	}
	return nil
}

// inboxRow is a result of inboxQuery.
type inboxRow struct {
	ID        int64
	Source    string
	ByteCount int
	Changes   [][]byte
}

// decodeInboxRows coalesces rows, which are of one source.
func decodeInboxRows(schema *change.Schema, generation int64, rows []inboxRow) (*inboxBatch, error) {
	batch, coalescer := &inboxBatch{generation: generation}, change.NewCoalescer(schema)
	for _, row := range rows {
		batch.rowIDs, batch.changeCount = append(batch.rowIDs, row.ID), batch.changeCount+int64(len(row.Changes))
		for _, encoded := range row.Changes {
			decoded, err := schema.Decode(encoded)
			if err != nil {
				return nil, err
			}
			coalescer.AddChange(row.Source, decoded)
		}
	}
	batch.delivery = newDelivery(rows[0].Source, coalescer)
	for _, net := range batch.changes {
		net.IsReplacement = true // The copy is newer than these changes, so it can have an inserted row already.
	}
	return batch, nil
}

// recordProgress deletes the rows of the complete batches, and sets isStreaming.
func (r *drainRound) recordProgress(ctx context.Context, s *session, canStream bool) error {
	r.isStreaming = map[string]bool{}
	if canStream && r.isExhaustive {
		for _, source := range r.readSources {
			r.isStreaming[source] = true
		}
	}
	var rowIDs []int64
	for _, batch := range r.batches {
		if batch.isComplete() {
			rowIDs = append(rowIDs, batch.rowIDs...)
		} else {
			delete(r.isStreaming, batch.source)
		}
	}
	statements := &pgx.Batch{}
	statements.Queue("DELETE FROM pgrekey.inbox WHERE id = ANY ($1)", rowIDs)
	for source := range r.isStreaming {
		statements.Queue("UPDATE pgrekey.stream SET stage = $2 WHERE source = $1", source, int32(stageStreaming))
	}
	return s.conn.SendBatch(ctx, statements).Close()
}

// finishBatch follows the commit of batch, and starts to fetch its missing rows.
func (d *drainer) finishBatch(batch *inboxBatch) {
	if batch.isComplete() {
		delete(d.isFetching, batch.source)
		d.streams.updateStream(batch.source, func(s *stream) { s.inboxChangeCount -= batch.changeCount })
	}
	if len(batch.missing) == 0 {
		return
	}
	d.isFetching[batch.source], batch.delivery = true, batch.getRemainder(d.Schema)
	d.startTask(func(ctx context.Context) error {
		err := d.tail.fetcher.completeDelivery(ctx, batch.delivery, func(fetched *delivery) error {
			next := *batch
			next.delivery = fetched
			return d.calls.submitRequest(ctx, d.environment, &next)
		})
		if errors.Is(err, errDrainInterrupted) {
			return nil
		}
		return err
	})
}
