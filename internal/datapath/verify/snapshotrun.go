package verify

import (
	"context"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// OpenFunc calls the agent of shard. The call ends with ctx.
type OpenFunc func(ctx context.Context, shard string) (moverpb.Mover_VerifyClient, error)

// snapshotScope has the rows that one snapshotRun compares.
type snapshotScope struct {
	// All or none of the tables at tableIndexes are reference tables.
	tableIndexes []int
	// keyCondition is that of moverpb.Scan, and referenceBytes that of moverpb.VerifyRequest.
	keyCondition   string
	referenceBytes int64
}

// snapshotRun compares tables in snapshots that all shards take at a consistent cut.
type snapshotRun struct {
	snapshotScope
	shardMap *shardmap.Map
	// shards has the old shards, then the new ones. streams is in the same order.
	shards  []string
	streams []moverpb.Mover_VerifyClient
	cancel  context.CancelCauseFunc
	ctx     context.Context
}

// CompareKeylessTables adds the differences of the sharded tables without a key to findings.
// It runs in the leading controller, for the running verification of shardMap.
func CompareKeylessTables(ctx context.Context, shardMap *shardmap.Map, open OpenFunc, findings Findings) error {
	var scope snapshotScope
	for tableIndex := range shardMap.Tables {
		if table := &shardMap.Tables[tableIndex]; !table.IsPartitioned && !table.IsReference && table.IsKeyless() {
			scope.tableIndexes = append(scope.tableIndexes, tableIndex)
		}
	}
	return compareTables(ctx, shardMap, open, scope, findings)
}

func compareTables(ctx context.Context, shardMap *shardmap.Map, open OpenFunc, scope snapshotScope, findings Findings) error {
	if len(scope.tableIndexes) == 0 {
		return nil
	}
	r := &snapshotRun{snapshotScope: scope, shardMap: shardMap, shards: shardMap.Move.Verification.ListShards(shardMap)}
	if first := shardMap.Current.Shards[0]; shardMap.Move.IsUnaffected(first) && shardMap.Tables[scope.tableIndexes[0]].IsReference {
		r.shards = slices.Insert(r.shards, 0, first) // It orders the writes.
	}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	for _, shard := range r.shards {
		stream, err := open(r.ctx, shard)
		if err != nil {
			return fmt.Errorf("shard %s: %w", shard, err)
		}
		r.streams = append(r.streams, stream)
	}
	for step := moverpb.VerifyRequest_STEP_OPEN; step <= moverpb.VerifyRequest_STEP_RELEASE; step++ {
		if _, err := r.callShards(step, r.tableIndexes[0], nil); err != nil {
			return fmt.Errorf("take the snapshots: %w", err)
		}
	}
	for _, tableIndex := range r.tableIndexes {
		if err := r.compareTable(tableIndex, findings); err != nil {
			return fmt.Errorf("table %s: %w", shardMap.Tables[tableIndex].FormatName(), err)
		}
	}
	return nil
}

// callShards sends one request to every shard in parallel. The first failure ends all calls.
func (r *snapshotRun) callShards(step moverpb.VerifyRequest_Step, tableIndex int, scan *moverpb.Scan) ([]*moverpb.VerifyResponse, error) {
	responses := make([]*moverpb.VerifyResponse, len(r.shards))
	fanout.RunOnAll(r.shards, func(shard string) {
		shardIndex := slices.Index(r.shards, shard)
		_ = r.streams[shardIndex].Send(&moverpb.VerifyRequest{ // Recv returns the cause of a failed send.
			Shard: shard, VerificationId: r.shardMap.Move.Verification.ID, Step: step, Scan: scan,
			IsReference: r.shardMap.Tables[tableIndex].IsReference, ReferenceBytes: r.referenceBytes,
		})
		response, err := r.streams[shardIndex].Recv()
		if err != nil {
			r.cancel(fmt.Errorf("shard %s: %w", shard, err))
		}
		responses[shardIndex] = response
	})
	return responses, context.Cause(r.ctx)
}
