package mover

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/applier"
)

func (w *shardWorkers) runApplier(ctx context.Context) error {
	return w.runWithApplier(ctx, false, func(running *applier.Applier) error {
		w.applier.Store(running)
		return running.Run(ctx)
	})
}

// runDeleter returns only an error.
func (w *shardWorkers) runDeleter(ctx context.Context, phaseEpoch int64) error {
	deleteRows := func(running *applier.Applier) error { return running.DeleteMovedRows(ctx, phaseEpoch) }
	if err := w.runWithApplier(ctx, true, deleteRows); err != nil {
		return err
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

// runWithApplier calls run with a new applier. isAlwaysPausable makes a pause stop its deletions on an old shard too.
func (w *shardWorkers) runWithApplier(ctx context.Context, isAlwaysPausable bool, run func(*applier.Applier) error) error {
	if err := w.confirmAssignment(ctx); err != nil {
		return err
	}
	schema, err := w.getSchema()
	if err != nil {
		return err
	}
	running := applier.NewApplier(applier.Options{
		Schema: schema, AllTables: w.shardMap.Tables, Config: w.config, Shuffle: w.mover.Shuffle, Logger: w.logger,
		Servers: w.servers, Pacer: &backfillPacer{access: w.shardAccess, isForward: isAlwaysPausable || !schema.IsForward()},
		OnRunning:  func() { w.mover.applierStarts.announceStart(w.shard) },
		AdmitBuild: w.admitBuild,
	})
	// The deletion of an earlier copy counts for the host's share of the rate.
	job := &scanJob{getProgress: func() *moverpb.ScanProgress { return &moverpb.ScanProgress{RemainingCost: running.GetPurgeCost()} }}
	w.mover.scanJobs.Store(job, nil)
	defer w.mover.scanJobs.Delete(job)
	return run(running)
}
