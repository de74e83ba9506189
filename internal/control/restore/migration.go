package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// No node stores the statements of a migration, which can also have changed rows. So the operator repeats a lost one.

// maxListedDifferenceCount bounds the error of a shard whose schema still differs.
const maxListedDifferenceCount = 8

// schemaVersions has the fence.ReadSchemaVersion of some shards.
type schemaVersions map[string]int64

func readSchemaVersions(ctx context.Context, primaries *shardconn.Primaries, shards []string) (schemaVersions, error) {
	var mutex sync.Mutex
	versions := schemaVersions{}
	return versions, primaries.RunOnShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		version, err := fence.ReadSchemaVersion(ctx, conn)
		mutex.Lock()
		defer mutex.Unlock()
		versions[shard] = version
		return err
	})
}

// findLostMigration returns the ID of the last migration that shard has lost, or 0. peer is a shard of its layout that has it, or "".
func (v schemaVersions) findLostMigration(shardMap *shardmap.Map, shard string) (id int64, peer string) {
	version, isRead := v[shard]
	if !isRead {
		return 0, ""
	}
	layout := shardMap.FindLayout(shard)
	if firstLayoutID, _ := shardmap.ParseShardName(shard); version != 0 || firstLayoutID <= shardMap.MigratedLayoutID {
		id = shardMap.SchemaVersion
	}
	for _, other := range layout.Shards {
		// A migration commits on the shards before the map records it.
		isKnown := v[other] == shardMap.SchemaVersion || shardMap.Migration != nil && v[other] == shardMap.Migration.ID
		if isKnown && v[other] >= id {
			id, peer = v[other], other
		}
	}
	if version >= id {
		return 0, ""
	}
	return id, peer
}

// isFollower reports whether shard serves no rows, but a cut can change that. A rollback does not compare the layouts' schemas first.
func isFollower(shardMap *shardmap.Map, shard string) bool {
	return shardMap.Move != nil && shardMap.Move.Phase == shardmap.PhaseStreaming && !slices.Contains(listOwners(shardMap), shard)
}

// checkSchemaVersions fails while one of restoredShards lacks a migration that the map or one of comparedShards has. The latter include the former.
func (r *repair) checkSchemaVersions(ctx context.Context, restoredShards, comparedShards []string) error {
	versions, err := readSchemaVersions(ctx, r.Primaries, comparedShards)
	if err != nil {
		return err
	}
	for _, shard := range restoredShards {
		if id, _ := versions.findLostMigration(r.shardMap, shard); id != 0 {
			return fmt.Errorf("%[1]s has lost a migration (its schema version is %[2]d, not %[3]d); restore a later backup, or repeat "+
				"the lost migrations directly on its primary, after SET ROLE to their role, and run `pgrekey cluster acknowledge --shard %[1]s`",
				shard, versions[shard], id)
		}
	}
	return nil
}

// RecordRepeatedMigration lets the repair of shard continue after the operator has repeated its lost migrations.
// It returns false if the shard is not closed or has lost none, and fails if its schema still differs.
func RecordRepeatedMigration(ctx context.Context, primaries *shardconn.Primaries, shard string) (isRecorded bool, err error) {
	state := primaries.View.GetState()
	if !slices.Contains(listClosedShards(state), shard) {
		return false, nil
	}
	shardMap, comparedShards := state.Map, listOwners(state.Map)
	if isFollower(shardMap, shard) {
		comparedShards = shardMap.FindLayout(shard).Shards
	}
	versions, err := readSchemaVersions(ctx, primaries, comparedShards)
	id, peer := versions.findLostMigration(shardMap, shard)
	if err != nil || id == 0 {
		return false, err
	}
	if id != shardMap.SchemaVersion && shardMap.Migration.Proposal != nil {
		shardMap = shardMap.WithSchema(shardMap.Migration.Proposal)
	}
	return true, primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		var differences []string
		if peer != "" {
			differences, err = compareWithPeer(ctx, primaries, conn, peer)
		} else {
			differences, err = compareWithMap(ctx, conn, shardMap)
		}
		if len(differences) > 0 {
			return fmt.Errorf("%s still lacks changes of the lost migrations; make them directly on its primary, with the same owners and privileges: %s",
				shard, strings.Join(differences[:min(len(differences), maxListedDifferenceCount)], "; "))
		} else if err != nil {
			return err
		}
		if err := fence.CheckUnfencedRows(ctx, conn, shardMap, shard); err != nil {
			return err
		}
		return finishMigration(ctx, conn, shardMap, shard, id)
	})
}

// compareWithPeer returns the changes that lead from the schema on conn to that of peer.
func compareWithPeer(ctx context.Context, primaries *shardconn.Primaries, conn *pgx.Conn, peer string) (differences []string, err error) {
	err = primaries.RunOnShard(ctx, peer, func(ctx context.Context, peerConn *pgx.Conn, _ string) error {
		digests, err := drift.RefreshSchemaDigests(ctx, conn, nil, drift.SchemaDigests{})
		peerDigests, peerErr := drift.RefreshSchemaDigests(ctx, peerConn, nil, drift.SchemaDigests{})
		if err = errors.Join(err, peerErr); err == nil {
			differences = digests.ListDifferences(peerDigests)
		}
		return err
	})
	return differences, err
}

// compareWithMap is compareWithPeer if no shard has the migration. The map has only the tables and their columns.
func compareWithMap(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) ([]string, error) {
	tables, err := introspect.ReadTables(ctx, conn, nil)
	if err != nil {
		return nil, err
	}
	return describeColumns(tables).ListChanges(describeColumns(shardMap.Tables)), nil
}

func describeColumns(tables []catalog.Table) drift.Digests {
	types := drift.Digests{}
	for tableIndex := range tables {
		table := &tables[tableIndex]
		for _, column := range table.Columns {
			types[fmt.Sprintf("column %q of table %s", column.Name, table.FormatName())] = column.TypeName
		}
	}
	return types
}

// finishMigration runs what a router adds to the statements of migration id. The version comes last, so a failure keeps the shard closed.
func finishMigration(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, id int64) error {
	if err := storedtime.InstallWrappers(ctx, conn, shardMap.Tables); err != nil {
		return err
	}
	var scripts []string
	for tableIndex := range shardMap.Tables {
		scripts = append(scripts, fence.FormatTriggers(shardMap, shard, &shardMap.Tables[tableIndex]))
	}
	if shardMap.Move.IsFencedByRange() && !shardMap.Move.IsUnaffected(shard) {
		streamScripts, err := listStreamScripts(ctx, conn, shardMap, shard)
		if err != nil {
			return err
		}
		scripts = append(scripts, streamScripts...)
	}
	if scripts = append(scripts, postgres.RestrictedGrantsSQL); shardMap.Move == nil {
		scripts = append(scripts, fence.FormatMinEpoch(id), fence.DropUnusedFunctions)
	}
	err := runScripts(ctx, conn, scripts...)
	if err == nil && shardMap.Move.IsFencedByRange() {
		err = drift.UpdateRecords(ctx, conn, id)
	}
	if err == nil {
		err = runScripts(ctx, conn, fence.FormatSchemaVersion(id))
	}
	if err != nil {
		return fmt.Errorf("record migration %d on shard %s: %w", id, shard, err)
	}
	return nil
}

// runScripts runs each of scripts in its own transaction.
func runScripts(ctx context.Context, conn *pgx.Conn, scripts ...string) error {
	for _, script := range scripts {
		err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, script)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
