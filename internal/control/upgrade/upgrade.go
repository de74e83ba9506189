// Package upgrade converts what an earlier release stored to the present formats, in any phase of a move.
//
// The leading controller rewrites the map, which locks out the earlier release. It then runs ConvertShard on
// every shard, and last ConvertMap. Until then no router serves, no stream runs and the move takes no step.
// Only failover and the resolution of prepared transactions and of migrations run on the earlier formats.
package upgrade

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// hasFirstFormat reports whether release 0.1.0 stored shardMap. Later formats have its columns, sequences and digests already converted.
func hasFirstFormat(shardMap *shardmap.Map) bool {
	return shardMap.FormatVersion == 1
}

// CompleteTables returns a copy of shardMap whose tables have the fields that the fence's triggers depend on.
// conn is the administrator's on a serving shard, because a new shard lacks the application's triggers and rules during its copy.
func CompleteTables(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) (*shardmap.Map, error) {
	presentTables, err := introspect.ReadTables(ctx, conn, nil)
	if err != nil {
		return nil, err
	}
	completed := *shardMap
	completed.Tables = completeTables(shardMap, presentTables)
	return &completed, nil
}

// ConvertShard upgrades shard on the administrator's conn. shardMap is the result of CompleteTables.
// sourceLimits is from the first shard of ListShards. After a crash all steps run again, so each must be idempotent.
func ConvertShard(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, sourceLimits sequence.Limits) error {
	if version, err := fence.ReadFormatVersion(ctx, conn); err != nil || version == 0 {
		return err // The move installs the present format on a new shard that has none.
	}
	layout := shardMap.Current
	if !layout.HasShard(shard) {
		layout = shardMap.Move.Target
	}
	for _, runStep := range []func() error{
		func() error { return fence.UpgradeSchema(ctx, conn, shardMap, shard) },
		func() error { return storedtime.InstallWrappers(ctx, conn, shardMap.Tables) },
		func() error { return lookup.UpgradeSchema(ctx, conn, layout, shardMap.Tables) },
		func() error { return applier.UpgradeSchema(ctx, conn) },
		func() error { return releaseIntervals(ctx, conn, shardMap, shard, sourceLimits) },
		// This step is the last, because it records the effects of the others.
		func() error { return drift.UpgradeRecords(ctx, conn, hasFirstFormat(shardMap)) },
	} {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// Catalogs has the parts of a map that are derived from the catalogs of a serving shard.
type Catalogs struct {
	schemaSum string
	tables    []catalog.Table
	// checkedCode is as in shardmap.Map.
	checkedCode []string
	// singleCutReasons is as in shardmap.Move.
	singleCutReasons []string
}

// ReadCatalogs reads the Catalogs of shardMap on the administrator's conn.
func ReadCatalogs(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) (catalogs Catalogs, err error) {
	catalogs.tables, err = introspect.ReadTables(ctx, conn, nil)
	if err != nil {
		return catalogs, err
	}
	definitions, err := introspect.ReadDefinitions(ctx, conn)
	if err != nil {
		return catalogs, err
	}
	catalogs.checkedCode = listCheckedCode(shardMap, definitions)
	if shardMap.Move != nil {
		catalogs.singleCutReasons = preflight.ListSingleCutReasons(shardMap.Tables, definitions, shardMap.Move.Target.TableKeys)
	}
	if shardMap.Move != nil && hasFirstFormat(shardMap) {
		catalogs.schemaSum, err = drift.UpgradeSum(ctx, conn, shardMap.Move.SchemaSum)
	}
	return catalogs, err
}

// ConvertMap upgrades shardMap in place. sequences is the result of ReadSequences. It is the commit point of the upgrade.
func ConvertMap(shardMap *shardmap.Map, catalogs Catalogs, sequences []shardmap.Sequence) {
	shardMap.Tables = completeTables(shardMap, catalogs.tables)
	if hasFirstFormat(shardMap) {
		convertFirstFormat(shardMap, catalogs)
	}
	if shardMap.Move != nil { // Its digests can date from the copy, and have an earlier row hash.
		shardMap.Move.Verification = nil
	}
	shardMap.CheckedCode = catalogs.checkedCode
	if shardMap.Move != nil {
		shardMap.Move.SingleCutReasons = catalogs.singleCutReasons
		shardMap.RollBackExposedMove()
	}
	shardMap.FormatVersion, shardMap.Sequences = shardmap.FormatVersion, sequences
}

func convertFirstFormat(shardMap *shardmap.Map, catalogs Catalogs) {
	markUncheckedKeys(shardMap)
	if shardMap.Move != nil {
		shardMap.Move.SchemaSum = catalogs.schemaSum
		shardMap.Move.IsVerified = shardMap.Move.IsVerified && !slices.ContainsFunc(shardMap.Tables, hasUnverifiedColumn)
	}
	DistrustFollowerRows(shardMap.Move)
}

// ListShards returns the shards to convert. The upgrade does not wait for the optional ones, which will never serve.
func ListShards(shardMap *shardmap.Map) (required, optional []string) {
	move := shardMap.Move
	switch {
	case shardMap.IsDetached:
		return nil, nil
	case move == nil || !move.IsFencedByRange() && move.Phase != shardmap.PhasePreparing:
		return shardMap.GetServingLayout().Shards, nil
	case move.Request != nil && move.Request.Command == shardmap.CommandAbort && !move.HasMovedRanges() && move.Cut == nil:
		return shardMap.Current.Shards, move.Target.Shards
	}
	return slices.Concat(shardMap.Current.Shards, move.Target.Shards), nil
}
