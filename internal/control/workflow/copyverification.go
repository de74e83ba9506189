package workflow

import (
	"context"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A move's first verification needs no request. It scans the old shards right behind their copy, and the new ones from
// PhaseReversing on. Its findings then stay in the shards until a cutover adopts and finishes it.
// See journal/verification-behind-the-copy.md.

// needsCopyVerification reports whether that verification should begin. A reader changes its shard's catalogs until its stream is open.
func needsCopyVerification(shardMap *shardmap.Map, progress clusterProgress) bool {
	move := shardMap.Move
	return move.Phase == shardmap.PhaseCopying && move.Verification == nil &&
		(move.Request == nil || move.Request.Command != shardmap.CommandVerify) &&
		progress.areStreamsOpen(shardMap.Current.Shards, move.Target.Shards)
}

func (d *driver) beginCopyVerification(ctx context.Context, shardMap *shardmap.Map) error {
	catalogVersions, err := d.readCatalogVersions(ctx, shardMap, shardMap.Current.Shards)
	if err != nil {
		return err
	}
	layout := shardMap.Move.Target
	return d.storeVerification(ctx, shardMap, shardmap.Verification{
		FollowsCopy: true, Ranges: shardmap.NewRangeSet(layout.CountRanges(), layout.ListAllRanges()...), CatalogVersions: catalogVersions,
	})
}

// prepareVerificationUpdate returns what the end of the phase of shardMap, whose streams have passed a probe, changes in that verification.
func (d *driver) prepareVerificationUpdate(ctx context.Context, shardMap *shardmap.Map) (update func(*shardmap.Map), err error) {
	running := shardMap.GetCopyVerification()
	var catalogVersions []int32
	if running != nil && shardMap.Move.Phase == shardmap.PhaseReversing { // The catalogs of the new shards are now complete.
		if catalogVersions, err = d.readCatalogVersions(ctx, shardMap, shardMap.Move.Target.Shards); err != nil {
			return nil, err
		}
		copy(catalogVersions, running.CatalogVersions[:len(shardMap.Current.Shards)])
	}
	return func(newest *shardmap.Map) {
		switch present := newest.GetCopyVerification(); {
		case present == nil:
		case running == nil || present.ID != running.ID: // A deposed leader began it, possibly after a recopy that the probe has missed.
			newest.Move.Verification = nil
		case catalogVersions != nil:
			present.CatalogVersions = catalogVersions
		case present.Step == shardmap.StepScanSources:
			newest.AdvanceVerification()
		}
	}, nil
}

// advanceCopyVerifications ends those steps of that verification which no phase and no request ends, until ctx ends.
func (w *Workflow) advanceCopyVerifications(ctx context.Context) {
	for d := (&driver{Workflow: w}); ; {
		state, err := w.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool {
			running := state.Map.GetCopyVerification()
			return running != nil && state.Map.Epoch >= d.writtenEpoch && !state.Map.Move.IsVerificationPaused() &&
				(running.Step == shardmap.StepRecord || running.Step == shardmap.StepScan)
		})
		if err != nil || ctx.Err() != nil {
			return
		}
		err = d.runDuringStep(ctx, state.Map, func(ctx context.Context) error { return d.advanceCopyVerification(ctx, state.Map) })
		if err != nil {
			_ = timeutil.Sleep(ctx, retryInterval) // The next wait fails too.
		}
	}
}

func (d *driver) advanceCopyVerification(ctx context.Context, shardMap *shardmap.Map) error {
	if _, err := d.waitForVerificationStep(ctx, shardMap); err != nil {
		return err
	}
	_, err := d.UpdateMap(ctx, func(newest *shardmap.Map) error {
		if !isRunning(newest, shardMap.Move.Verification) {
			return errUnchanged
		}
		newest.AdvanceVerification()
		return nil
	})
	return err
}

// adoptCopyVerification gives that verification to the request of shardMap, at whichever step it has reached.
func (d *driver) adoptCopyVerification(ctx context.Context, shardMap *shardmap.Map) error {
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		if running := newest.GetCopyVerification(); running != nil && running.ID == shardMap.Move.Verification.ID {
			running.RequestID = newest.Move.Request.ID
		}
	})
}

// canAdoptCopyVerification reports whether a new verification would find no change that bypassed the streams and that
// the one of the copy has missed: DDL, which catalogVersions shows, or a write to a new shard, which its reverse stream shows.
func (d *driver) canAdoptCopyVerification(ctx context.Context, shardMap *shardmap.Map, catalogVersions []int32) (bool, error) {
	move, running := shardMap.Move, shardMap.GetCopyVerification()
	if running == nil || move.Request.Command != shardmap.CommandCutover || !slices.Equal(catalogVersions, running.CatalogVersions) {
		return false, nil
	}
	if err := d.probeStreams(ctx, move.Target.Shards, move.Target.ListAllRanges(), verificationProbeTimeout); err != nil {
		return false, err
	}
	ranges, err := d.readDivergentRanges(ctx, shardMap.ListShards())
	return len(ranges) == 0, err
}
