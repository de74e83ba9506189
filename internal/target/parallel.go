package target

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/change"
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
	maxWorkerCount = 8
	// minChangesPerWorker makes a worker's statements outweigh its round trips.
	minChangesPerWorker = 128
	workerOriginPrefix  = change.OriginPrefix + "worker_"
	// workerSettings has a lock_timeout that ends a deadlock between two workers sooner than the server would.
	workerSettings = "SET synchronous_commit = off; SET enable_seqscan = off; SET lock_timeout = '100ms'"
	// workerRetryInterval follows a failure to open a worker, for example for lack of connections or origins.
	workerRetryInterval = time.Minute
)

// workerPool has the sessions that an Applier has needed so far. Applier.applyMutex guards it.
type workerPool struct {
	sessions  []*session
	retryTime time.Time
}

func listWorkerOrigins() []string {
	origins := make([]string, maxWorkerCount)
	for workerIndex := range origins {
		origins[workerIndex] = workerOriginPrefix + strconv.Itoa(workerIndex)
	}
	return origins
}

// terminateEarlierWorkers keeps an earlier Applier's workers from committing over newer rows.
// That Applier's other sessions must have ended, so that it uses no worker that it opens later.
func (a *Applier) terminateEarlierWorkers(ctx context.Context) error {
	conn, origins := a.tailSession.conn, listWorkerOrigins()
	if err := terminateSessions(ctx, conn, origins...); err != nil {
		return err
	}
	var isRunning bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT "+originSessionsSource+")", origins).Scan(&isRunning)
	if isRunning {
		return errors.New("a worker session of the previous applier has not ended")
	}
	return err
}

// openWorkers returns up to workerCount sessions.
func (a *Applier) openWorkers(ctx context.Context, coordinator *session, workerCount int) ([]*session, error) {
	pool := &a.workers
	for len(pool.sessions) < workerCount && time.Now().After(pool.retryTime) {
		worker, err := a.openSession(ctx, listWorkerOrigins()[len(pool.sessions)])
		if err != nil {
			a.Logger.Warn("applying with fewer sessions", "session_count", len(pool.sessions), "error", err)
			pool.retryTime = time.Now().Add(workerRetryInterval)
			break
		}
		pool.sessions = append(pool.sessions, worker)
		if _, err := worker.conn.Exec(ctx, workerSettings); err != nil {
			return nil, err
		}
		// If the coordinator outlived the worker's start, a later Applier's terminateEarlierWorkers finds the worker.
		if err := coordinator.conn.Ping(ctx); err != nil {
			return nil, err
		}
	}
	return pool.sessions[:min(workerCount, len(pool.sessions))], nil
}

// applyInParallel applies what it can of changes on workers. It returns the changes that
// are left for coordinator, and those whose rows are missing (see insertMissingRows).
func (a *Applier) applyInParallel(ctx context.Context, coordinator *session, changes []*change.NetChange) (remaining, missing []*change.NetChange, err error) {
	var keyed []*change.NetChange
	for _, net := range changes {
		if a.Schema.Tables[net.TableIndex].IsKeyless() {
			remaining = append(remaining, net)
		} else {
			keyed = append(keyed, net)
		}
	}
	workerCount := min(len(keyed)/minChangesPerWorker, maxWorkerCount)
	if workerCount < 2 {
		return changes, nil, nil
	}
	workers, err := a.openWorkers(ctx, coordinator, workerCount)
	if err != nil || len(workers) < 2 {
		return changes, nil, err
	}
	failed, _, err := a.runWorkers(ctx, workers, keyed, (*rowWriter).queueRemoval)
	if err != nil || len(failed) > 0 {
		return changes, nil, err
	}
	failed, missing, err = a.runWorkers(ctx, workers, keyed, (*rowWriter).queueWrite)
	return append(remaining, failed...), missing, err
}

// runWorkers divides changes among workers, each of which runs one transaction.
// failed has the changes of the transactions that the server rolled back.
func (a *Applier) runWorkers(ctx context.Context, workers []*session, changes []*change.NetChange,
	queue func(*rowWriter, context.Context, *change.NetChange),
) (failed, missing []*change.NetChange, err error) {
	failedParts, missingParts := make([][]*change.NetChange, len(workers)), make([][]*change.NetChange, len(workers))
	var group errgroup.Group
	for workerIndex, worker := range workers {
		part := changes[len(changes)*workerIndex/len(workers) : len(changes)*(workerIndex+1)/len(workers)]
		group.Go(func() (err error) {
			writer := &rowWriter{applier: a, session: worker}
			for _, net := range part {
				queue(writer, ctx, net)
			}
			if missingParts[workerIndex], err = writer.flush(ctx); err != nil && !worker.conn.IsClosed() {
				failedParts[workerIndex], err = part, nil
			}
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(failedParts...), slices.Concat(missingParts...), err
}
