package applier

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// findSourceLock fails unless the Applier is running and request is from one of its sources.
func (a *Applier) findSourceLock(request *shufflepb.Stream) (*sourceLock, error) {
	if err := a.checkRunning(); err != nil {
		return nil, err
	}
	_, err := a.streams.findStream(request.GetSource())
	return a.sourceLocks[request.GetSource()], err
}

// repeatAfterPurge calls serve until it does not return errPurging.
func (a *Applier) repeatAfterPurge(ctx context.Context, serve func() error) error {
	for {
		recordChanged := a.streams.watchRecords()
		if err := serve(); !errors.Is(err, errPurging) {
			return err
		}
		select {
		case <-recordChanged:
		case <-ctx.Done():
			return errPurging
		case <-a.ctx.Done():
			return context.Cause(a.ctx)
		}
	}
}

// OpenStream implements shufflepb.ShuffleServer.
func (a *Applier) OpenStream(_ context.Context, request *shufflepb.Stream) (*shufflepb.StreamState, error) {
	if err := a.checkRunning(); err != nil {
		return nil, err
	}
	if s, err := a.streams.findStream(request.GetSource()); err == nil && s.isOpenWithoutCommit(request) {
		// The record can have changed since.
		if state := a.streams.describeStream(request.GetSource()); state.GetGeneration() == s.generation {
			return state, nil
		}
	}
	var tables map[int32]*shufflepb.TableProgress
	state, err := a.control.changeStream(request.GetSource(), func(r streamRecord, conn *pgx.Conn, batch *pgx.Batch) (streamRecord, error) {
		next, err := r.openTerm(request)
		if err == nil && r.stage == stageCopying && r.generation > 0 {
			tables, err = readCopyProgress(a.ctx, conn, request.GetSource())
		}
		if len(tables) > 0 { // The source will not send these blocks again, so the commit must wait for the standbys.
			batch.Queue("SELECT pg_logical_emit_message(true, 'pgrekey', 'progress')")
		}
		return next, err
	})
	if err == nil {
		state.Tables = tables
	}
	return state, err
}

// BeginGeneration implements shufflepb.ShuffleServer. It leaves the rows of earlier generations to the purger.
func (a *Applier) BeginGeneration(_ context.Context, request *shufflepb.BeginGenerationRequest) (*shufflepb.StreamState, error) {
	lock, err := a.findSourceLock(request.GetStream())
	if err != nil {
		return nil, err
	}
	lock.generation.Lock()
	defer lock.generation.Unlock()
	source := request.GetStream().GetSource()
	return a.control.changeStream(source, func(r streamRecord, conn *pgx.Conn, batch *pgx.Batch) (streamRecord, error) {
		next, err := r.beginGeneration(request)
		if err != nil || next.generation == r.generation {
			return next, err
		}
		if err := a.checkFollowedRanges(conn, request.GetCopiedRanges()); err != nil {
			return r, err
		}
		if next.needsNoCopy() {
			// Its inbox is empty, so it has nothing to drain unless statements are pending or rows are parked.
			if next.stage = stageDraining; len(a.builder.listPendingStatements()) == 0 && !a.changes.hasParkedRows() {
				next.stage = stageStreaming
			}
			return next, nil
		}
		batch.Queue("DELETE FROM pgrekey.copy_progress WHERE source = $1", source)
		return next, nil
	})
}

func (a *Applier) checkFollowedRanges(conn *pgx.Conn, ranges shardmap.RangeSet) error {
	if ranges.CountRanges() == 0 {
		return nil
	}
	owned, err := fence.ReadOwnedRanges(a.ctx, conn, a.Schema.RangeLayout.ID)
	if err != nil {
		return err
	}
	if common := ranges.Intersect(owned).ListRanges(); len(common) > 0 {
		return fmt.Errorf("%w: the destination owns range %d of the copy", shuffle.ErrStreamMismatch, common[0])
	}
	return nil
}

// FinishCopy implements shufflepb.ShuffleServer.
func (a *Applier) FinishCopy(ctx context.Context, request *shufflepb.Stream) (state *shufflepb.StreamState, err error) {
	lock, err := a.findSourceLock(request)
	if err != nil {
		return nil, err
	}
	err = a.repeatAfterPurge(ctx, func() (err error) {
		lock.generation.Lock()
		defer lock.generation.Unlock()
		state, err = a.control.changeStream(request.GetSource(), func(r streamRecord, _ *pgx.Conn, _ *pgx.Batch) (streamRecord, error) {
			return r.finishCopy(request)
		})
		return err
	})
	return state, err
}
