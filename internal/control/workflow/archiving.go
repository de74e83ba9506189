package workflow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// archiverTimeout is the time for one file after which an archiver counts as hung.
	archiverTimeout      = 20 * time.Second
	archiverPollInterval = 100 * time.Millisecond
	// archiverProgressQuery returns the number of finished attempts, and whether another is running or over three segments are waiting.
	// Its argument is readyBacklogCondition, or false: pgrekey's role on an attached shard may not list the .ready files.
	archiverProgressQuery = `SELECT archived_count + failed_count,
		EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'archiver' AND wait_event IS DISTINCT FROM 'ArchiverMain')
		OR (last_archived_wal ~ ('^' || left(pg_walfile_name(pg_current_wal_lsn()), 8) || '[0-9A-F]{16}$')
			AND last_archived_wal COLLATE "C" < pg_walfile_name('0/1'::pg_lsn +
				greatest(pg_current_wal_lsn() - '0/1' - 3 * pg_size_bytes(current_setting('wal_segment_size')), 0))) IS TRUE
		OR %s FROM pg_stat_archiver`
	// readyBacklogCondition also holds if last_archived_wal is a backup history file, whose name is the backup's start and not the
	// archiver's position. It omits the non-empty .ready files of an agent, which do not wake the archiver.
	readyBacklogCondition = `(SELECT count(*) > 3 FROM pg_ls_archive_statusdir() WHERE name ~ '^[0-9A-F]{24}\.ready$' AND size = 0)`
)

// archivingQuery returns why the server is not configured to archive its WAL, and why it fails to. Each is empty otherwise.
// "EXIT;" ends the prefix that an agent adds to the command. The command can contain a secret, so it is not returned.
// pg_stat_archiver counts no failure for a command that has a status above 125.
const archivingQuery = `SELECT CASE
	WHEN current_setting('archive_mode') = 'off' THEN 'archive_mode is off'
	WHEN current_setting('archive_library') = '' AND current_setting('archive_command') ~ '(^|EXIT;)\s*((/\S*/)?true|:|exit 0|cd \.)?\s*$'
		THEN 'archive_command stores nothing' ELSE '' END,
	CASE WHEN last_failed_time > coalesce(last_archived_time, '-infinity') THEN 'archiving ' || last_failed_wal || ' has failed'
		WHEN NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'archiver') THEN 'the archiver exits, as when its command is not found'
		WHEN archived_count = 0 THEN 'no file is archived yet; pg_switch_wal() tries one' ELSE '' END
	FROM pg_stat_archiver`

// findArchivingProblem returns why the move of shardMap may not retire, or "". An old shard that does not answer counts as not archiving.
func (d *driver) findArchivingProblem(ctx context.Context, shardMap *shardmap.Map) (string, error) {
	newShards := shardMap.Move.Target.Shards
	problems := make([]string, len(newShards))
	err := d.runOnPrimaries(ctx, newShards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		problem, err := readArchivingProblem(ctx, conn)
		if problem != "" {
			problems[slices.Index(newShards, shard)] = fmt.Sprintf("%s (%s)", shard, problem)
		}
		return err
	})
	problems = slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
	if err != nil || len(problems) == 0 || !d.isArchivingConfigured(ctx, shardMap.ListSources()) {
		return "", err
	}
	return "the old shards archive their WAL and these new ones do not: " + strings.Join(problems, ", "), nil
}

// readArchivingProblem returns why the server of conn does not archive its WAL, or "". It first waits for the result of a running attempt.
func readArchivingProblem(ctx context.Context, conn *pgx.Conn) (string, error) {
	if isHung, err := isArchiverHung(ctx, conn); err != nil {
		return "", err
	} else if isHung {
		return fmt.Sprintf("the archiver has not finished its file within %s", archiverTimeout), nil
	}
	var settingProblem, failure string
	err := conn.QueryRow(ctx, archivingQuery).Scan(&settingProblem, &failure)
	return cmp.Or(settingProblem, failure), err
}

// isArchiverHung returns false as soon as the archiver is idle or finishes an attempt, and true after archiverTimeout.
func isArchiverHung(ctx context.Context, conn *pgx.Conn) (isBusy bool, err error) {
	var canListFiles bool
	if err := conn.QueryRow(ctx, "SELECT has_function_privilege('pg_ls_archive_statusdir()', 'EXECUTE')").Scan(&canListFiles); err != nil {
		return false, err
	}
	query := fmt.Sprintf(archiverProgressQuery, "false")
	if canListFiles {
		query = fmt.Sprintf(archiverProgressQuery, readyBacklogCondition)
	}
	var firstCount int64
	err = conn.QueryRow(ctx, query).Scan(&firstCount, &isBusy)
	for deadline := time.Now().Add(archiverTimeout); err == nil && isBusy && time.Now().Before(deadline); {
		if err := timeutil.Sleep(ctx, archiverPollInterval); err != nil {
			return false, err
		}
		var attemptCount int64
		err = conn.QueryRow(ctx, query).Scan(&attemptCount, &isBusy)
		isBusy = isBusy && attemptCount == firstCount
	}
	return isBusy, err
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
