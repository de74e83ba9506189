package workflow

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// After a cut, the next write of a row replaces its version in the old layout, so no later verification finds a change that
// the forward stream has lost. Each cutover therefore compares the ranges that it moves. See journal/decisions/verification-before-each-cutover.md.

// listUncomparedRanges returns the ranges that the running cutover could move, but has yet to verify.
func listUncomparedRanges(move *shardmap.Move) shardmap.RangeSet {
	pending, _ := cutover.ListPendingRanges(move, move.Request, false)
	return shardmap.NewRangeSet(move.Target.CountRanges(), pending...).Subtract(move.ListCuttableRanges(time.Now()))
}

// verifyForCutover advances the cutover's verification by one step. Once all ranges have matched, it can omit an absent new shard.
func (d *driver) verifyForCutover(ctx context.Context, shardMap *shardmap.Map) error {
	running := shardMap.GetVerification()
	onMatch := func(newest *shardmap.Map) {
		newest.Move.RecordCutoverVerification(running.Ranges, running.StartTime, time.Now())
	}
	switch {
	// A single cut needs one result for all ranges. Of two partial results, each could expire during the other's verification.
	case !shardMap.Move.IsVerified || shardMap.Move.NeedsSingleCut():
		return d.verifyRanges(ctx, shardMap, nil, onMatch)
	case running != nil:
		return d.verifyAvailableRanges(ctx, shardMap, running.Ranges, onMatch)
	}
	ranges := listUncomparedRanges(shardMap.Move)
	// A verification of all of them would keep the first that returns waiting for the others.
	if shards := shardMap.Move.Target.ListShards(ranges.ListRanges()); len(d.listAbsentShards(ctx, shards)) == len(shards) {
		return fmt.Errorf("the remaining ranges belong to %s, which cannot commit or whose agent does not answer; %s",
			strings.Join(shards, ", "), serverRemedy)
	}
	return d.verifyAvailableRanges(ctx, shardMap, ranges, onMatch)
}
