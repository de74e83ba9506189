package workflow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/verify"
)

func (d *driver) verifyMove(ctx context.Context, shardMap *shardmap.Map) error {
	return d.verifyRanges(ctx, shardMap, nil, func(newest *shardmap.Map) { newest.Move.Request.IsDone = true })
}

// verifyRanges compares ranges, or all of them if it is nil. If they match it applies
// onMatch to the map, and if they differ it fails the request.
func (d *driver) verifyRanges(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet, onMatch func(*shardmap.Map)) error {
	layout, isComplete := shardMap.Move.Target, ranges == nil
	if isComplete {
		ranges = shardmap.NewRangeSet(layout.CountRanges(), layout.ListAllRanges()...)
	}
	versions, err := d.readCatalogVersions(ctx, shardMap, shardMap.ListShards())
	if err == nil {
		err = d.checkDrift(ctx, shardMap, versions)
	}
	if err != nil {
		return d.failOnDrift(ctx, shardMap, err)
	}
	// Holding a stream that lags would hold all others for as long.
	if err := d.probeStreams(ctx, shardMap.ListShards(), ranges.ListRanges(), verificationProbeTimeout); err != nil {
		return err
	}
	d.setBlockedReason(ctx, shardMap, "")
	startTime := time.Now()
	err = verify.Run(ctx, shardMap, ranges, d.openVerification)
	if _, isMismatch := errors.AsType[*verify.MismatchError](err); isMismatch {
		d.recordVerification(ctx, shardMap.Move, ranges, startTime, err)
		return d.completeRequest(ctx, shardMap, err)
	} else if err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	// DDL that committed during the scan is not in versions.
	if latest, err := d.readCatalogVersions(ctx, shardMap, shardMap.ListShards()); err != nil || !slices.Equal(latest, versions) {
		return cmp.Or(err, errors.New("a shard ran DDL during the verification, which is therefore repeated"))
	}
	d.recordVerification(ctx, shardMap.Move, ranges, startTime, nil)
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		if isComplete {
			newest.Move.IsVerified, newest.Move.VerifiedCatalogVersions = true, versions
		}
		onMatch(newest)
	})
}

func (d *driver) openVerification(ctx context.Context, shard string) (verify.Stream, error) {
	connection, group, err := d.Shuffle.GetAgentConnection(shard)
	if err != nil {
		return nil, err
	}
	boundCtx, cancel := d.Shuffle.View.BindToPrimary(ctx, group)
	context.AfterFunc(ctx, cancel)
	return moverpb.NewMoverClient(connection).Verify(boundCtx)
}

// completeRequest ends the request of shardMap, with mismatch as its error unless that is nil.
func (d *driver) completeRequest(ctx context.Context, shardMap *shardmap.Map, mismatch error) error {
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		move := newest.Move
		if move.Request.IsDone = true; mismatch == nil {
			return
		}
		remedy := "`pgrekey reshard resync` copies every range again from its owner"
		if move.Request.Command == shardmap.CommandAbort {
			remedy = "the old layout serves all traffic; compare the rows, then run `pgrekey reshard abort --skip-verification`"
		}
		move.IsVerified, move.Request.Error = false, fmt.Sprintf("%s\n%s", mismatch, remedy)
	})
}
