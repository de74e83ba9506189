package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

const (
	// driftCheckTimeout bounds a comparison of definitions, which waits behind a running ALTER TABLE.
	driftCheckTimeout = 30 * time.Second
	// catalogVersionTimeout is shorter, because that query locks no table.
	catalogVersionTimeout = 2 * time.Second
)

// recordOldSchema records the definitions of an old shard, which must be those that the plan checked.
func recordOldSchema(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) error {
	digests, err := drift.RecordDigests(ctx, conn, drift.ScopeSchema)
	if err != nil {
		return err
	}
	return checkPlannedSchema(shardMap, digests)
}

func checkPlannedSchema(shardMap *shardmap.Map, digests drift.Digests) error {
	if !slices.Contains(strings.Split(shardMap.Move.SchemaSum, " "), digests.ComputeSum()) { // An original and a copy can have different sums.
		return errors.New("the schema changed after the plan; run `pgrekey reshard abort` and start again")
	}
	return nil
}

// readCatalogVersions returns drift.ReadVersion for shards, in the order of
// listMoveShards. The other shards keep their values of Move.VerifiedCatalogVersions.
func (d *driver) readCatalogVersions(ctx context.Context, shardMap *shardmap.Map, shards []string) ([]int32, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogVersionTimeout)
	defer cancel()
	allShards := shardMap.ListShards()
	versions := make([]int32, len(allShards))
	copy(versions, shardMap.Move.VerifiedCatalogVersions)
	return versions, d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		if shardMap.Migration == nil {
			if err := drift.CheckNoUncommittedDDL(ctx, conn); err != nil {
				return err
			}
		}
		versions[slices.Index(allShards, shard)], err = drift.ReadVersion(ctx, conn)
		return err
	})
}

// checkRecords returns an error that wraps a *drift.Error if the definitions of a shard
// have changed. It skips the shards that a partial move does not affect, those whose element
// of versions was verified, and in a rollback the old ones and those that were not read.
func (d *driver) checkRecords(ctx context.Context, shardMap *shardmap.Map, versions []int32) error {
	if shardMap.Migration != nil { // It passed this check when it began, and its own DDL is not recorded yet.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, driftCheckTimeout)
	defer cancel()
	var changedShards []string
	for index, shard := range shardMap.ListShards() {
		if shardMap.Move.IsUnaffected(shard) || isRollingBack(shardMap.Move) && (shardMap.Current.HasShard(shard) || versions[index] == 0) {
			continue
		}
		if verified := shardMap.Move.VerifiedCatalogVersions; index >= len(verified) || verified[index] != versions[index] {
			changedShards = append(changedShards, shard)
		}
	}
	return d.runOnPrimaries(ctx, changedShards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return drift.CheckRecords(ctx, conn)
	})
}

// failOnDrift ends the request of shardMap if err reports changed definitions. It returns any other err.
func (d *driver) failOnDrift(ctx context.Context, shardMap *shardmap.Map, err error) error {
	if difference, isParity := errors.AsType[*parityError](err); isParity {
		return d.updateMove(ctx, shardMap, difference.failRequest)
	}
	_, isRefusal := errors.AsType[*refusal.Error](err)
	if _, isDrift := errors.AsType[*drift.Error](err); !isDrift && !isRefusal {
		return fmt.Errorf("check the schema of %w", err)
	}
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		move := newest.Move
		move.IsVerified, move.Request.IsDone = false, true
		move.Request.Error = err.Error() + "\nundo the change and repeat the command, or run `pgrekey reshard abort --skip-verification`"
	})
}
