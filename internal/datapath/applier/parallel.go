package applier

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

// A large transaction of the tail or the inbox hands its rows to worker sessions. Each worker
// commits by itself and does not wait for the disk. The coordinating session, which has the
// watermark, commits last: its quorum commit covers all earlier WAL, and only then is anything acknowledged.
//
// A crash in between leaves some rows ahead of the watermark, and the source sends their
// changes again. In a table with a key that is harmless, for the reason that a resumed copy is:
// each change assigns the logged values, an insert replaces an existing row, and an update
// restores a missing one, so a row is exact once its last change has been repeated.
// No cut or verification completes before that. Changes to a keyless table are
// counts, which cannot be repeated, so they stay in the coordinator's transaction.
//
// Rows interact only through unique indexes. All deletes commit before the first insert or
// update starts, and the coordinator repeats the rows of a worker that failed, in their order.
// While workers run, the coordinator holds no lock that they need.

const (
	// minChangesPerWorker makes a worker's statements outweigh its round trips.
	minChangesPerWorker = 128
	// minCopyRowCount makes the inserts that a COPY replaces outweigh its round trip and its commit.
	minCopyRowCount = 100
)

// applyInParallel applies what it can of changes, whose tables have a key, on workers.
// It returns the changes whose removals and writes are left for the transaction's own session, and rowWriter.missing.
// A removal is not repeated after a worker's write, which it could undo.
func (t *applyTransaction) applyInParallel(ctx context.Context, changes []*change.NetChange,
) (removals, writes, missing []*change.NetChange, err error) {
	workerCount := min(len(changes)/minChangesPerWorker, maxWorkerCount)
	if workerCount < 2 {
		return changes, changes, nil, nil
	}
	workers, err := t.sessions.takeWorkers(ctx, workerCount)
	defer t.sessions.releaseSessions(ctx, workers...)
	if err != nil || len(workers) < 2 {
		return changes, changes, nil, err
	}
	failed, _, err := t.runWorkers(ctx, workers, changes, (*rowWriter).removeRows)
	if err != nil || len(failed) > 0 {
		return changes, changes, nil, err
	}
	writes, missing, err = t.runWorkers(ctx, workers, changes, (*rowWriter).writeRows)
	return nil, writes, missing, err
}

// runWorkers divides changes among workers. failed has the changes of the workers whose transaction the server rolled back.
func (t *applyTransaction) runWorkers(ctx context.Context, workers []*session, changes []*change.NetChange,
	apply func(*rowWriter, context.Context, []*change.NetChange) (failed []*change.NetChange, err error),
) (failed, missing []*change.NetChange, err error) {
	var group errgroup.Group
	var resultMutex sync.Mutex
	var divergentRanges []int
	for workerIndex, worker := range workers {
		part := changes[len(changes)*workerIndex/len(workers) : len(changes)*(workerIndex+1)/len(workers)]
		group.Go(func() error {
			writer := &rowWriter{schema: t.Schema, session: worker, parked: tupleSet{}}
			unapplied, err := apply(writer, ctx, part)
			resultMutex.Lock()
			defer resultMutex.Unlock()
			switch {
			case err == nil:
				failed, missing = append(failed, unapplied...), append(missing, writer.missing...)
				divergentRanges = append(divergentRanges, writer.divergentRanges...)
				t.parked.addTuples(writer.parked)
			case worker.conn.IsClosed():
				return err
			default:
				failed = append(failed, part...)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return failed, missing, t.recordDivergence(ctx, divergentRanges, absentRowReason)
}

// removeRows runs the deletes of a worker.
func (w *rowWriter) removeRows(ctx context.Context, changes []*change.NetChange) ([]*change.NetChange, error) {
	for _, net := range changes {
		w.queueRemoval(ctx, net)
	}
	return nil, w.flushWrites(ctx)
}

// writeRows runs the inserts and updates of a worker. Many inserts into one table become a COPY, which costs a fraction of their
// statements. Those come last, because an insert releases no unique value. Each is a transaction, and failed has its changes if it fails.
func (w *rowWriter) writeRows(ctx context.Context, changes []*change.NetChange) (failed []*change.NetChange, err error) {
	insertsByTable := map[int][]*change.NetChange{}
	for _, net := range changes {
		if isBinaryInsert(net) {
			insertsByTable[net.TableIndex] = append(insertsByTable[net.TableIndex], net)
		}
	}
	maps.DeleteFunc(insertsByTable, func(tableIndex int, inserts []*change.NetChange) bool {
		return len(inserts) < minCopyRowCount || w.schema.Tables[tableIndex].HasTextColumn()
	})
	for _, net := range changes {
		if insertsByTable[net.TableIndex] == nil || !isBinaryInsert(net) {
			w.queueWrite(ctx, net)
		}
	}
	if err := w.flushWrites(ctx); err != nil {
		return nil, err
	}
	for _, tableIndex := range slices.Sorted(maps.Keys(insertsByTable)) {
		var rows []byte
		for _, net := range insertsByTable[tableIndex] {
			rows = change.AppendCopyRow(rows, net.Values)
		}
		if err := w.session.storePieces(ctx, w.schema.Tables[tableIndex], [][]byte{rows}, false); w.session.conn.IsClosed() && err != nil {
			return nil, err
		} else if err != nil {
			failed = append(failed, insertsByTable[tableIndex]...)
		}
	}
	return failed, nil
}

func isBinaryInsert(net *change.NetChange) bool {
	return net.Kind == change.KindInsert && !slices.ContainsFunc(net.Values, func(value change.Value) bool { return !value.IsPresent || value.IsText })
}
