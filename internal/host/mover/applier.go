package mover

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/applier"
)

func (w *shardWorkers) runApplier(ctx context.Context) error {
	if err := w.confirmAssignment(ctx); err != nil {
		return err
	}
	schema, err := w.getSchema()
	if err != nil {
		return err
	}
	running := applier.NewApplier(applier.Options{
		Schema: schema, AllTables: w.shardMap.Tables, Config: w.config, Shuffle: w.mover.Shuffle, Logger: w.logger,
		Servers: w.servers, Pacer: &backfillPacer{access: w.shardAccess, isForward: !schema.IsForward()},
	})
	// The deletion of an earlier copy counts for the host's share of the rate.
	job := &scanJob{getProgress: func() *moverpb.ScanProgress { return &moverpb.ScanProgress{RemainingCost: running.GetPurgeCost()} }}
	w.mover.scanJobs.Store(job, nil)
	defer w.mover.scanJobs.Delete(job)
	w.applier.Store(running)
	return running.Run(ctx)
}
