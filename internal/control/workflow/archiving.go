package workflow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// archivingQuery returns why the server is not configured to archive its WAL, and why it fails to. Each is empty otherwise.
// "EXIT;" ends the prefix that an agent adds to the command. The command can contain a secret, so it is not returned.
const archivingQuery = `SELECT CASE
	WHEN current_setting('archive_mode') = 'off' THEN 'archive_mode is off'
	WHEN current_setting('archive_library') = '' AND current_setting('archive_command') ~ '(^|EXIT;)\s*((/\S*/)?true|:|exit 0|cd \.)?\s*$'
		THEN 'archive_command stores nothing' ELSE '' END,
	CASE WHEN last_failed_time > coalesce(last_archived_time, '-infinity') THEN 'archiving ' || last_failed_wal || ' has failed'
		WHEN archived_count = 0 THEN 'no file is archived yet; pg_switch_wal() tries one' ELSE '' END
	FROM pg_stat_archiver`

// findArchivingProblem returns why the move of shardMap may not retire, or "". An old shard that does not answer counts as not archiving.
func (d *driver) findArchivingProblem(ctx context.Context, shardMap *shardmap.Map) (string, error) {
	newShards := shardMap.Move.Target.Shards
	problems := make([]string, len(newShards))
	err := d.runOnPrimaries(ctx, newShards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		var settingProblem, failure string
		err := conn.QueryRow(ctx, archivingQuery).Scan(&settingProblem, &failure)
		if problem := cmp.Or(settingProblem, failure); problem != "" {
			problems[slices.Index(newShards, shard)] = fmt.Sprintf("%s (%s)", shard, problem)
		}
		return err
	})
	problems = slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
	if err != nil || len(problems) == 0 || !d.isArchivingConfigured(ctx, shardMap.Current.Shards) {
		return "", err
	}
	return "the old shards archive their WAL and these new ones do not: " + strings.Join(problems, ", "), nil
}

// isArchivingConfigured reports whether one of shards archives its WAL, or tries to.
func (d *driver) isArchivingConfigured(ctx context.Context, shards []string) bool {
	ctx, cancel := context.WithTimeout(ctx, closedShardTimeout)
	defer cancel()
	isConfigured := fanout.CollectResults(shards, func(shard string) (bool, error) {
		var settingProblem string
		err := d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
			return conn.QueryRow(ctx, archivingQuery).Scan(&settingProblem, nil)
		})
		return settingProblem == "", err
	})
	return slices.ContainsFunc(shards, func(shard string) bool { return isConfigured[shard] })
}
