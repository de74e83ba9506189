package workflow_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestWorkflow_ReferenceWritesContinueWhileTheNewShardsCopy(t *testing.T) {
	t.Parallel()
	f := &migrationFixture{fixture: newFixture(t, migrationSchema+`SET ROLE app;
		CREATE TYPE color AS ENUM ('red', 'blue');
		CREATE TABLE reference_colors (color color PRIMARY KEY, rank int);
		INSERT INTO reference_colors VALUES ('red', 1);
		CREATE TABLE reference_plans (id int, part text, revision int, query tsquery, PRIMARY KEY (id, part));
		INSERT INTO reference_plans SELECT id, 'it''s "a"', 0, 'a & (b & c)' FROM generate_series(1, 3000) AS id;
		CREATE TABLE reference_tags AS SELECT nullif(id % 3, 2) AS tag, '{}'::json AS details FROM generate_series(1, 9) AS id;
		CREATE TABLE reference_zones (id int PRIMARY KEY);
		RESET ROLE`)}
	f.client = f.connectRouter(f.startRouter(f.store.view))
	// The first new shard stops after its copy, at the creation of its fence.
	blocker := f.servers[f.layouts[1][0]].Connect(t)
	f.executeSQL(blocker, "BEGIN; CREATE SCHEMA pgrekey_override")
	f.startMove()
	f.waitUntil("the new shard is blocked", func(*workflow.Status) bool {
		return len(f.queryTexts(blocker, "SELECT mode FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted")) > 0
	})
	require.Len(t, f.queryTexts(f.conns[f.layouts[1][0]], "SELECT id::text FROM reference_plans"), 3000)
	f.run("UPDATE reference_plans SET revision = 1", "UPDATE reference_plans SET id = -id WHERE id < 9",
		"DELETE FROM reference_plans WHERE id = 9", "UPDATE reference_colors SET color = 'blue'",
		"UPDATE reference_tags SET tag = 0 WHERE tag IS NULL", "INSERT INTO reference_tags VALUES (1, '{}'), (NULL, NULL)",
		"BEGIN; DELETE FROM reference_tags; ROLLBACK", "INSERT INTO reference_zones VALUES (1)")
	require.Equal(t, shardmap.PhasePreparing, f.getMap().Move.Phase)

	const write = "UPDATE reference_plans SET revision = revision + 1 WHERE id = 10; UPDATE reference_zones SET id = id + 1"
	var maxDelay time.Duration
	stopWriter := f.runInBackground(func(ctx context.Context) {
		for timeutil.Sleep(ctx, time.Millisecond) == nil {
			startTime := time.Now()
			if !assert.NoError(t, f.client.PgConn().Exec(t.Context(), write).Close()) {
				return
			}
			maxDelay = max(maxDelay, time.Since(startTime))
			assert.NoError(t, f.oracle.PgConn().Exec(t.Context(), write).Close())
		}
	})
	f.executeSQL(blocker, "ROLLBACK")
	f.waitUntilStreaming()
	f.runRequest(shardmap.CommandVerify, 0)
	stopWriter()
	t.Logf("the slowest write took %s", maxDelay)
	f.requireLayoutsEqualOracle()
	require.Less(t, maxDelay, 2*time.Second)
	require.Empty(t, f.queryTexts(f.conns[f.layouts[0][0]], "SELECT row_text FROM pgrekey.reference_change"))
}
