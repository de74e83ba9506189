package workflow

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/drift"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/lookup"
	"github.com/pgrekey/pgrekey/internal/schemacopy"
	"github.com/pgrekey/pgrekey/internal/sequence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/target"
)

// provisionTimeout is how long shards may take to start before the reason is reported. The step is then repeated.
const provisionTimeout = time.Minute

// preparedShardsPerCore bounds the new shards that the controller prepares at once. With 128 for each
// core, etcd missed its heartbeats, and transactions that held locks exceeded their idle timeout.
const preparedShardsPerCore = 32

func (d *driver) provisionTargets(ctx context.Context, shardMap *shardmap.Map) error {
	layout := shardMap.Move.Target
	readyCtx, cancel := context.WithTimeout(ctx, provisionTimeout)
	defer cancel()
	if err := d.Store.CreateGroups(readyCtx, layout); err != nil {
		return fmt.Errorf("create the replica groups: %w", err)
	}
	var dumping sync.WaitGroup
	dumping.Go(func() { d.earlyDump = d.takeEarlyDump(readyCtx, shardMap) })
	err := d.WaitUntilReady(readyCtx, layout.Shards)
	dumping.Wait()
	if err != nil {
		return fmt.Errorf("start the target shards: %w", err)
	}
	return d.enterPhase(ctx, shardMap, shardmap.PhasePreparing)
}

// prepareShards fences the old shards, and then prepares the new ones. Writes to the reference tables wait during the second part.
func (d *driver) prepareShards(ctx context.Context, shardMap *shardmap.Map) error {
	err := d.runExclusively(ctx, shardMap, shardMap.Current.Shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if err := recordOldSchema(ctx, conn, shardMap); err != nil {
			return err
		}
		return installMove(ctx, conn, shardMap, shard, nil)
	})
	if err != nil {
		return err
	}
	schema, err := d.getSchema(ctx, shardMap)
	if err == nil && hasReferenceTable(shardMap) {
		err = d.runExclusively(ctx, shardMap, shardMap.Current.Shards[:1], func(ctx context.Context, leader *pgx.Conn, _ string) error {
			return fence.BeginReferenceCopy(ctx, leader, shardMap.Move.Target.ID)
		})
	}
	if err != nil {
		return err
	}
	prepareShard := func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if isPrepared, err := target.IsPrepared(ctx, conn); err != nil || isPrepared {
			return err
		}
		connector, address, err := d.findPrimary(shard)
		if err != nil {
			return err
		}
		if err := schemacopy.CreateTables(ctx, connector, address, shardMap.Database, schema); err != nil {
			return err
		}
		return d.prepareTarget(ctx, conn, shardMap, shard, schema.PostData)
	}
	for shards := range slices.Chunk(shardMap.Move.Target.Shards, preparedShardsPerCore*runtime.NumCPU()) {
		if err := d.runExclusively(ctx, shardMap, shards, prepareShard); err != nil {
			return err
		}
	}
	return d.enterPhase(ctx, shardMap, shardmap.PhaseCopying)
}

func hasReferenceTable(shardMap *shardmap.Map) bool {
	return slices.ContainsFunc(shardMap.Tables, func(table catalog.Table) bool { return table.IsReference })
}

func (d *driver) prepareTarget(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, postData []schemacopy.Statement) error {
	shardIndex := slices.Index(shardMap.Move.Target.Shards, shard)
	if err := sequence.ApplyGrants(ctx, conn, shardMap.Move.SequenceGrants, shardIndex); err != nil {
		return err
	}
	if hasReferenceTable(shardMap) {
		// Preflight found the copies equal, so the targets spread their reads over all old shards.
		oldShard := shardMap.Current.Shards[shardIndex%len(shardMap.Current.Shards)]
		err := d.runOnPrimaries(ctx, []string{oldShard}, runRestricted(func(ctx context.Context, oldConn *pgx.Conn, _ string) error {
			// The last write can still be prepared here.
			if err := cmp.Or(fence.HoldReferenceWrites(ctx, oldConn), fence.ReleaseReferenceWrites(ctx, oldConn)); err != nil {
				return err
			}
			return target.RunWithOrigin(ctx, conn, func(newConn *pgx.Conn) error {
				return schemacopy.CopyReferenceTables(ctx, oldConn, newConn, shardMap.Tables)
			})
		}))
		if err != nil {
			return err
		}
	}
	ddl := &target.DeferredDDL{Others: lookup.FormatBuildScripts(shardMap.Move.Target, shardMap.Tables)}
	for _, statement := range postData {
		if statement.Kind == schemacopy.KindIndex {
			ddl.Indexes = append(ddl.Indexes, statement.SQL)
		} else {
			ddl.Others = append(ddl.Others, statement.SQL)
		}
	}
	return installMove(ctx, conn, shardMap, shard, ddl)
}

// installMove ends with a commit that waits for the standbys, which makes the shard's earlier preparation durable too.
func installMove(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, ddl *target.DeferredDDL) error {
	schema, err := change.NewSchema(shardMap, shard)
	if err != nil {
		return err
	}
	if err := fence.Install(ctx, conn, shardMap, shard); err != nil {
		return err
	}
	if shardMap.Move.Target.HasShard(shard) {
		if err := lookup.Install(ctx, conn, shardMap.Move.Target); err != nil {
			return err
		}
	}
	if _, err := drift.Record(ctx, conn, drift.ScopeShard); err != nil {
		return err
	}
	return target.Prepare(ctx, conn, schema, ddl)
}
