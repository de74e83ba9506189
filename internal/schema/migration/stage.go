package migration

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const stagePollInterval = 200 * time.Millisecond

// copyStageQuery returns the work that a migration, which restarts the streams, would make a new shard or its sources repeat in whole.
// $1 has the indexes of the keyless tables.
const copyStageQuery = `SELECT CASE
	WHEN bool_or(generation = 0) THEN 'starting its streams'
	WHEN bool_and(stage <> 0) OR NOT EXISTS (SELECT FROM pgrekey.pending_ddl WHERE is_index) THEN 'completing the schema of its new shards'
	WHEN bool_or(stage = 0 AND NOT ARRAY(SELECT table_index FROM pgrekey.copy_progress AS loaded
		WHERE loaded.source = stream.source AND blocks @> int8range(0, 9223372036854775807)) @> $1::integer[])
		THEN 'copying a table without a primary key'
	ELSE '' END FROM pgrekey.stream`

// StageError means that the move is in a stage that excludes migrations, and that ends by itself.
type StageError struct {
	stage string
	// shard is the new shard that is in stage, or empty if stage is a phase.
	shard string
}

func (e StageError) Error() string { return "the schema cannot change while a move is " + e.stage }

// WaitAndBegin is Begin, but first waits up to stageTimeout for the end of each StageError, as DDL waits for an index build.
// It holds no lock and no record in the map meanwhile.
func WaitAndBegin(ctx context.Context, cluster *Cluster, user string, timeout, stageTimeout time.Duration) (*Migration, error) {
	stageCtx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	for {
		m, err := BeginMigration(ctx, cluster, user, timeout)
		stageError, isStage := errors.AsType[StageError](err)
		if !isStage {
			return m, err
		}
		if stageError.shard != "" {
			_ = cluster.waitForCopyStage(stageCtx, stageError.shard) // Begin reports an error that lasts.
		}
		if timeutil.Sleep(stageCtx, stagePollInterval) != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
}

// waitForCopyStage returns when shard no longer excludes migrations.
func (c *Cluster) waitForCopyStage(ctx context.Context, shard string) error {
	primaries := &shardconn.Primaries{View: c.View, Connector: c.Connector}
	return primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		for {
			err := checkCopyStage(ctx, conn, c.View.GetState().Map, shard)
			if _, isStage := errors.AsType[StageError](err); !isStage || timeutil.Sleep(ctx, stagePollInterval) != nil {
				return err
			}
		}
	})
}

// checkCopyStage returns a StageError if shard is incomplete, unless it is loading tables with a key.
func checkCopyStage(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	if !isIncomplete(shardMap, shard) {
		return nil
	}
	schema, err := change.NewSchema(shardMap, shard)
	if err != nil {
		return err
	}
	keylessIndexes := []int{}
	for _, table := range schema.Tables {
		if table.IsKeyless() {
			keylessIndexes = append(keylessIndexes, table.Index)
		}
	}
	var stage string
	if err := conn.QueryRow(ctx, copyStageQuery, keylessIndexes).Scan(&stage); err != nil || stage == "" {
		return err
	}
	return StageError{stage: stage, shard: shard}
}

// explainRefusal replaces a refusal with a StageError if the index builds have begun since Begin.
// checkIncompleteShards cannot tell their indexes from effects of the DDL. Only an applier whose view lacks the migration begins them.
func (m *Migration) explainRefusal(ctx context.Context, err error) error {
	if _, isRefusal := errors.AsType[*refusal.Error](err); !isRefusal || !isCopying(m.shardMap) {
		return err
	}
	shardIndex := len(m.shardMap.Current.Shards)
	return cmp.Or(checkCopyStage(ctx, m.admins[shardIndex], m.shardMap, m.shards[shardIndex]), err)
}
