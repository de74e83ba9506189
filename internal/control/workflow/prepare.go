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
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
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
	if err := d.installTimeWrappers(ctx, shardMap, shardMap.Current.Shards); err != nil {
		return err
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

// prepareShards fences the old shards while the first new ones create their tables, and then prepares the new ones.
func (d *driver) prepareShards(ctx context.Context, shardMap *shardmap.Map) error {
	schema, err := d.getSchema(ctx, shardMap)
	if err != nil {
		return err
	}
	// The fence's transactions block writes, so they must not wait for CPU time behind every new shard.
	targets := shardMap.Move.Target.Shards
	overlapCount := min(len(targets), runtime.NumCPU()/2)
	var creating errgroup.Group
	creating.Go(func() error {
		return d.runOnUnpreparedTargets(ctx, shardMap, targets[:overlapCount], func(ctx context.Context, _ *pgx.Conn, shard string) error {
			return d.createTables(ctx, shardMap, shard, schema)
		})
	})
	err = d.runExclusively(ctx, shardMap, shardMap.Current.Shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if err := recordOldSchema(ctx, conn, shardMap); err != nil {
			return err
		}
		return installMove(ctx, conn, shardMap, shard, nil)
	})
	err = cmp.Or(err, creating.Wait())
	if err != nil {
		return err
	}
	err = d.runOnUnpreparedTargets(ctx, shardMap, targets, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if !slices.Contains(targets[:overlapCount], shard) {
			if err := d.createTables(ctx, shardMap, shard, schema); err != nil {
				return err
			}
		}
		return d.prepareTarget(ctx, conn, shardMap, shard, schema.PostData)
	})
	if err != nil {
		return err
	}
	if err := d.openSequences(shardMap).IncludeNewShards(ctx); err != nil {
		return err
	}
	if hasReferenceTable(shardMap) {
		if err := d.includeReferenceCopies(ctx, shardMap); err != nil {
			return err
		}
	}
	return d.enterPhase(ctx, shardMap, shardmap.PhaseCopying)
}

func (d *driver) createTables(ctx context.Context, shardMap *shardmap.Map, shard string, schema *schemacopy.Schema) error {
	connector, address, err := d.findPrimary(shard)
	if err != nil {
		return err
	}
	return schemacopy.CreateTables(ctx, connector, address, shardMap.Database, schema)
}

func (d *driver) runOnUnpreparedTargets(ctx context.Context, shardMap *shardmap.Map, targets []string, run shardFunc) error {
	for shards := range slices.Chunk(targets, preparedShardsPerCore*runtime.NumCPU()) {
		err := d.runExclusively(ctx, shardMap, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
			if isPrepared, err := applier.IsPrepared(ctx, conn); err != nil || isPrepared {
				return err
			}
			return run(ctx, conn, shard)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) prepareTarget(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, postData []schemacopy.Statement) error {
	if hasReferenceTable(shardMap) {
		if err := d.copyReferenceRows(ctx, shardMap, shard); err != nil {
			return err
		}
	}
	dropStatements, err := schemacopy.IndexReferenceTables(ctx, conn, shardMap.Tables)
	if err != nil {
		return err
	}
	ddl := &applier.DeferredDDL{Others: append(dropStatements, lookup.FormatBuildScripts(shardMap.Move.Target, shardMap.Tables)...)}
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
func installMove(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, ddl *applier.DeferredDDL) error {
	schema, err := change.NewSchema(shardMap, shard)
	if err != nil {
		return err
	}
	if err := fence.InstallSchema(ctx, conn, shardMap, shard); err != nil {
		return err
	}
	if shardMap.Move.Target.HasShard(shard) {
		if err := sequence.MarkCopied(ctx, conn, shardMap.Sequences); err != nil {
			return err
		}
		if err := lookup.InstallSchema(ctx, conn, shardMap.Move.Target); err != nil {
			return err
		}
	}
	if _, err := drift.RecordDigests(ctx, conn, drift.ScopeShard); err != nil || shardMap.Move.IsUnaffected(shard) {
		return err
	}
	if ddl != nil {
		ddl = ddl.WithReferenceStatistics(shardMap.Tables)
		if err := drift.RecordPrepared(ctx, conn); err != nil {
			return err
		}
	}
	return applier.PrepareShard(ctx, conn, schema, ddl)
}
