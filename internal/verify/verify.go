// Package verify compares the two layouts of a move while both take writes.
//
// Every shard takes a snapshot at a known position of its log and holds its
// stream there. Once all streams have applied exactly that much, every shard takes
// a second snapshot, for its follower rows, and the streams continue. The rows of
// a range in its owners' first snapshots must equal those in its followers' second.
// No cut may run meanwhile.
package verify

import (
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// Stream is the controller's end of one shard's Session.
type Stream interface {
	Send(*moverpb.VerifyRequest) error
	Recv() (*moverpb.VerifyResponse, error)
}

// OpenFunc starts the Session of shard, which ends with ctx.
type OpenFunc func(ctx context.Context, shard string) (Stream, error)

type verification struct {
	shardMap *shardmap.Map
	// shards has the old shards, then the new ones. streams is in the same order.
	shards              []string
	streams             []Stream
	cancel              context.CancelFunc
	oldestServerVersion int32
}

// Run compares ranges, and the reference tables. If the layouts differ, the error is a *MismatchError.
func Run(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet, open OpenFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &verification{shardMap: shardMap, shards: shardMap.ListShards(), cancel: cancel}
	for _, shard := range v.shards {
		stream, err := open(ctx, shard)
		if err != nil {
			return fmt.Errorf("shard %s: %w", shard, err)
		}
		v.streams = append(v.streams, stream)
	}
	if err := v.takeSnapshots(); err != nil {
		return err
	}
	mismatch := &MismatchError{}
	for tableIndex := range shardMap.Tables {
		if shardMap.Tables[tableIndex].IsPartitioned {
			continue
		}
		if err := v.compareTable(tableIndex, ranges, mismatch); err != nil {
			return fmt.Errorf("table %s: %w", shardMap.Tables[tableIndex].FormatName(), err)
		}
	}
	if len(mismatch.Tables) > 0 {
		return mismatch
	}
	return nil
}

func (v *verification) takeSnapshots() error {
	v.oldestServerVersion = math.MaxInt32
	for _, step := range []moverpb.VerifyRequest_Step{
		moverpb.VerifyRequest_STEP_PIN, moverpb.VerifyRequest_STEP_HOLD_REFERENCE_WRITES, moverpb.VerifyRequest_STEP_SNAPSHOT, moverpb.VerifyRequest_STEP_RELEASE,
	} {
		responses, err := v.callShards(func(string) *moverpb.VerifyRequest { return &moverpb.VerifyRequest{Step: step} })
		if err != nil {
			return fmt.Errorf("take the snapshots: %w", err)
		}
		if step == moverpb.VerifyRequest_STEP_PIN {
			for _, response := range responses {
				v.oldestServerVersion = min(v.oldestServerVersion, response.GetServerVersion())
			}
		}
	}
	return nil
}

// callShards sends one request to every shard in parallel. The first failure ends all sessions.
func (v *verification) callShards(createRequest func(shard string) *moverpb.VerifyRequest) ([]*moverpb.VerifyResponse, error) {
	responses := make([]*moverpb.VerifyResponse, len(v.shards))
	group, groupCtx := errgroup.WithContext(context.Background())
	stop := context.AfterFunc(groupCtx, func() {
		if context.Cause(groupCtx) != context.Canceled { //nolint:errorlint // Only Wait cancels with exactly this value.
			v.cancel()
		}
	})
	defer stop()
	for shardIndex, shard := range v.shards {
		group.Go(func() (err error) {
			request := createRequest(shard)
			request.Shard = shard
			_ = v.streams[shardIndex].Send(request) // Recv returns the cause of a failed send.
			if responses[shardIndex], err = v.streams[shardIndex].Recv(); err != nil {
				return fmt.Errorf("shard %s: %w", shard, err)
			}
			return nil
		})
	}
	return responses, group.Wait()
}

// splitRanges divides ranges between the two snapshots of shard. A new shard also
// reads the ranges of other shards, in which it must have no rows, without a second scan.
func (v *verification) splitRanges(shard string, ranges shardmap.RangeSet) (owner, follower shardmap.RangeSet) {
	move := v.shardMap.Move
	if !move.Target.HasShard(shard) {
		owner = ranges.Subtract(move.Moved)
		return owner, ranges.Subtract(owner)
	}
	assigned := move.Target.GetShardRanges(shard)
	unmoved := assigned.Subtract(move.Moved)
	if unmoved.CountRanges() == assigned.CountRanges() {
		return nil, ranges
	}
	owner = ranges.Subtract(unmoved)
	return owner, ranges.Subtract(owner)
}

// scanShards returns the groups of every shard, in the order of v.shards.
func (v *verification) scanShards(tableIndex int, ranges shardmap.RangeSet, grouping moverpb.Scan_Grouping, buckets []string) ([]*moverpb.VerifyResponse, error) {
	return v.callShards(func(shard string) *moverpb.VerifyRequest {
		scan := &moverpb.Scan{TableIndex: int32(tableIndex), Grouping: grouping, Buckets: buckets, OldestServerVersion: v.oldestServerVersion} //nolint:gosec // A table index is small.
		scan.OwnerRanges, scan.FollowerRanges = v.splitRanges(shard, ranges)
		return &moverpb.VerifyRequest{Step: moverpb.VerifyRequest_STEP_SCAN, Scan: scan}
	})
}
