package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// An attempt probes all shards, writes the point on all, and probes all again. It counts only if the second probes find no prepared
// transaction, and the same digest of the commits on several shards as the first.
//
// Safety: suppose that one shard's WAL has the commit of a transaction before its point. Every other participant had then prepared or
// committed it, and so before its own second probe. That probe finds it not prepared, so it is in the digest, and so also in the first
// one: it has committed before that shard's point too.
//
// Progress: the probes hold new commits on several shards, as those of a router do. A hold expires by itself.

const (
	// attemptInterval lets the held commits pass.
	attemptInterval     = 2 * visibility.MaxHoldDuration
	archivePollInterval = 100 * time.Millisecond
	// attemptTimeout bounds the wait for a shard that does not answer.
	attemptTimeout = 10 * time.Second

	countPreparedSQL = "SELECT count(*) FROM pg_prepared_xacts WHERE gid LIKE 'pgrekey:%' AND database = current_database()"
	createPointSQL   = "SELECT lsn::text, pg_walfile_name(lsn) FROM pg_create_restore_point($1) AS lsn"
	// isArchivedSQL also accepts a segment that a checkpoint has removed, which it does only after the archiver.
	isArchivedSQL = `SELECT pg_stat_file('pg_wal/archive_status/' || $1 || '.done', true) IS DISTINCT FROM NULL
		OR pg_stat_file('pg_wal/' || $1, true) IS NOT DISTINCT FROM NULL`
)

// pointAttempt has one element of each slice for each shard.
type pointAttempt struct {
	*Operator
	primaries *shardconn.Primaries
	state     *shardmap.State
	shards    []string
	point     Point
	// segmentNames has the WAL files with the point.
	segmentNames []string
}

// SetRestorePoint returns a new point once the archives of the managed shards have it. It saves it in Repository, unless that is empty.
func (o *Operator) SetRestorePoint(ctx context.Context) (*Point, error) {
	ctx, cancel := context.WithTimeout(ctx, o.PointTimeout)
	defer cancel()
	state := o.View.GetState()
	if state.Map == nil || state.Map.IsDetached {
		return nil, errNoMap
	} else if err := o.checkArchiving(ctx, state, listShards(state.Map)); err != nil {
		return nil, err
	}
	// The base backup is complete before the point is written.
	baseName, err := o.findBase()
	if err != nil {
		return nil, err
	}
	attempt := &pointAttempt{Operator: o, primaries: &shardconn.Primaries{View: o.View, Connector: o.Connector, Cache: &shardconn.Cache{}}}
	defer attempt.primaries.Cache.CloseConnections(ctx)
	for err := attempt.writePoint(ctx); err != nil; err = attempt.writePoint(ctx) {
		if postgres.GetSQLState(err) == "42501" {
			return nil, fmt.Errorf("%w; grant EXECUTE on pg_create_restore_point to the role that pgrekey uses there", err)
		} else if timeutil.Sleep(ctx, attemptInterval) != nil {
			return nil, fmt.Errorf("no restore point was set within %s: %w; see `pgrekey cluster status`", o.PointTimeout, err)
		}
	}
	attempt.point.BaseName = baseName
	if err := attempt.primaries.RunOnShards(ctx, attempt.shards, attempt.confirmRecoverable); err != nil || o.Repository == "" {
		return &attempt.point, err
	}
	return &attempt.point, o.Repository.savePoint(&attempt.point)
}

func (o *Operator) findBase() (string, error) {
	if o.Repository == "" {
		return "", nil
	}
	name, err := o.Repository.findNewestName(baseDirectoryName, "")
	if err == nil && name == "" {
		return "", fmt.Errorf("%s has no base backup; run `pgrekey cluster backup` first", o.Repository)
	}
	return name, err
}

// checkQuiescence refuses a state in which the shards' fences, schemas or rows can disagree for another reason than a commit.
func checkQuiescence(state *shardmap.State) error {
	switch move := state.Map.Move; {
	case state.Map.Migration != nil:
		return errors.New("a migration is running")
	case move.GetCut() != nil:
		return errors.New("a cut is running")
	case isEnding(move):
		return fmt.Errorf("the move is %s", move.Phase)
	}
	for _, shard := range listShards(state.Map) {
		if group := state.Groups[shard]; group == nil || !group.HasPrimary() || group.NeedsRepair {
			return fmt.Errorf("shard %s has no primary or is being repaired", shard)
		}
	}
	return nil
}

func (a *pointAttempt) writePoint(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if a.state, err = a.Store.LoadState(ctx); err != nil {
		return err
	} else if err := checkQuiescence(a.state); err != nil {
		return err
	}
	a.shards = listShards(a.state.Map)
	a.point = Point{FormatVersion: pointFormatVersion, Name: formatName(time.Now()), Shards: make([]ShardPoint, len(a.shards))}
	a.segmentNames = make([]string, len(a.shards))
	// The connections open here, before the hold.
	if err := a.releaseHolds(ctx); err != nil {
		return err
	}
	if err := errors.Join(a.writeBetweenCommits(ctx), a.releaseHolds(ctx)); err != nil {
		return err
	}
	later, err := a.Store.LoadState(ctx)
	if err == nil && (later.Map.Epoch != a.state.Map.Epoch || slices.ContainsFunc(a.shards, func(shard string) bool {
		return later.Groups[shard] == nil || later.Groups[shard].Term != a.state.Groups[shard].Term
	})) {
		return errors.New("the shard map or a primary has changed meanwhile")
	}
	return err
}

func (a *pointAttempt) releaseHolds(ctx context.Context) error {
	return a.primaries.RunOnAllShards(ctx, a.shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		_, err := conn.Exec(ctx, visibility.ReleaseSQL)
		return err
	})
}

func (a *pointAttempt) writeBetweenCommits(ctx context.Context) error {
	startTime := time.Now()
	before, err := a.probeShards(ctx)
	for errors.Is(err, errPrepared) && time.Since(startTime) < visibility.MaxHoldDuration {
		before, err = a.probeShards(ctx)
	}
	if err != nil {
		return err
	}
	err = a.primaries.RunOnAllShards(ctx, a.shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		index, group := slices.Index(a.shards, shard), a.state.Groups[shard]
		written := &a.point.Shards[index]
		if err := conn.QueryRow(ctx, createPointSQL, a.point.Name).Scan(&written.LSN, &a.segmentNames[index]); err != nil {
			return err
		}
		timeline, err := strconv.ParseUint(a.segmentNames[index][:8], 16, 32)
		if written.Shard, written.Timeline = shard, uint32(timeline); group.Attachment == nil {
			written.Host = group.GetPrimary().Host
		}
		return err
	})
	if err != nil {
		return err
	}
	after, err := a.probeShards(ctx)
	if err == nil && !slices.Equal(before, after) {
		return errors.New("a transaction on several shards has committed meanwhile")
	}
	return err
}

var errPrepared = errors.New("a transaction on several shards is still prepared")

// probeShards starts or renews the holds, and returns each shard's visibility.Report.Digest. It counts the prepared transactions first.
func (a *pointAttempt) probeShards(ctx context.Context) (digests []int64, err error) {
	digests = make([]int64, len(a.shards))
	return digests, a.primaries.RunOnAllShards(ctx, a.shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		var preparedCount int64
		var reportText string
		batch := &pgx.Batch{}
		batch.Queue(visibility.HoldSQL, "{}")
		batch.Queue(countPreparedSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&preparedCount) })
		batch.Queue("SELECT pgrekey.format_commit_report('{}')").QueryRow(func(row pgx.Row) error { return row.Scan(&reportText) })
		if err := conn.SendBatch(ctx, batch).Close(); err != nil {
			return err
		} else if preparedCount > 0 {
			return errPrepared
		}
		report := visibility.ParseReport(reportText)
		if report == nil {
			return fmt.Errorf("the report of its commits is invalid: %q", reportText)
		}
		digests[slices.Index(a.shards, shard)] = report.Digest
		return nil
	})
}

// confirmRecoverable returns once the base backup and the archive of a managed shard lead to the point.
func (a *pointAttempt) confirmRecoverable(ctx context.Context, conn *pgx.Conn, shard string) error {
	index, group := slices.Index(a.shards, shard), a.state.Groups[shard]
	if group.Attachment != nil {
		return nil
	} else if err := a.checkBase(ctx, conn, a.point.Shards[index]); err != nil {
		return fmt.Errorf("%w; run `pgrekey cluster backup`", err)
	}
	if _, err := conn.Exec(ctx, "SELECT pg_switch_wal()"); err != nil {
		return err
	}
	for isArchived := false; ; {
		err := conn.QueryRow(ctx, isArchivedSQL, a.segmentNames[index]).Scan(&isArchived)
		if current := a.View.GetState().Groups[shard]; current == nil || current.Term != group.Term {
			return errors.New("its primary has changed before the point was archived; repeat the command")
		} else if err == nil && isArchived {
			return nil
		} else if err == nil {
			err = timeutil.Sleep(ctx, archivePollInterval)
		}
		if err != nil {
			return fmt.Errorf("WAL segment %s is not archived: %w; see the primary's log, or raise --timeout", a.segmentNames[index], err)
		}
	}
}

// checkBase fails unless the end of the base backup is in the history of written, which is not so after a restore to an earlier point,
// and follows the last gap in the archive.
func (a *pointAttempt) checkBase(ctx context.Context, conn *pgx.Conn, written ShardPoint) error {
	if a.Repository == "" {
		return nil
	}
	timeline, endLSN, err := a.Repository.readBaseEnd(a.point.BaseName, written.Shard)
	if err != nil {
		return fmt.Errorf("base backup %s lacks it: %w", a.point.BaseName, err)
	}
	// An earlier release has recorded no MinBaseTimeline with its gap.
	if group := a.state.Groups[written.Shard]; timeline < group.MinBaseTimeline || group.HasArchiveGap && group.MinBaseTimeline == 0 {
		return fmt.Errorf("its WAL archive has a gap after base backup %s, unless a former primary has filled it", a.point.BaseName)
	}
	var history string
	if err := conn.QueryRow(ctx, "SELECT coalesce(pg_read_file($1, 0, 1 << 26, true), '')",
		"pg_wal/"+physical.FormatHistoryName(written.Timeline)).Scan(&history); err != nil {
		return err
	}
	timelineEnds := postgres.ParseTimelineHistory(history)
	if timelineEnds[written.Timeline] = written.LSN; timelineEnds[timeline] < endLSN {
		return fmt.Errorf("base backup %s ends at %s on timeline %d, which is not in its history", a.point.BaseName, endLSN, timeline)
	}
	return nil
}
