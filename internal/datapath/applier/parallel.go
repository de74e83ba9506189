package applier

import (
	"context"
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

// minChangesPerWorker makes a worker's statements outweigh its round trips.
const minChangesPerWorker = 128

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
	failed, _, err := t.runWorkers(ctx, workers, changes, (*rowWriter).queueRemoval)
	if err != nil || len(failed) > 0 {
		return changes, changes, nil, err
	}
	writes, missing, err = t.runWorkers(ctx, workers, changes, (*rowWriter).queueWrite)
	return nil, writes, missing, err
}

// runWorkers divides changes among workers. failed has the changes of the workers whose transaction the server rolled back.
func (t *applyTransaction) runWorkers(ctx context.Context, workers []*session, changes []*change.NetChange,
	queue func(*rowWriter, context.Context, *change.NetChange),
) (failed, missing []*change.NetChange, err error) {
	var group errgroup.Group
	var resultMutex sync.Mutex
	for workerIndex, worker := range workers {
		part := changes[len(changes)*workerIndex/len(workers) : len(changes)*(workerIndex+1)/len(workers)]
		group.Go(func() error {
			writer := &rowWriter{schema: t.Schema, session: worker, parked: tupleSet{}}
			for _, net := range part {
				queue(writer, ctx, net)
			}
			err := writer.flushWrites(ctx)
			resultMutex.Lock()
			defer resultMutex.Unlock()
			switch {
			case err == nil:
				missing = append(missing, writer.missing...)
				t.parked.addTuples(writer.parked)
			case worker.conn.IsClosed():
				return err
			default:
				failed = append(failed, part...)
			}
			return nil
		})
	}
	err = group.Wait()
	return failed, missing, err
}
