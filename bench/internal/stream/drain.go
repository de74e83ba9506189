package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// The directions of a backlog in a move from one old shard.
const (
	DirectionForward       = "forward"        // The old shard feeds every new shard.
	DirectionReverse       = "reverse"        // Every new shard feeds the old shard.
	DirectionReverseSingle = "reverse-single" // One new shard feeds the old shard.
)

// The kinds of writes in a backlog.
const (
	WritesSmall = "small" // Updates that leave the payload unchanged.
	WritesMix   = "mix"   // The writes of workload.Generator.
)

const watermarkPollInterval = 10 * time.Millisecond

// Directions has every direction, in the order in which a move allows them.
var Directions = []string{DirectionForward, DirectionReverse, DirectionReverseSingle}

// DrainConfig describes the backlogs that one cluster drains.
type DrainConfig struct {
	Cluster          tempcluster.ClusterOptions
	TargetShardCount int
	Shape            workload.Shape
	RowCount         int64
	// WriteCount is the size of each backlog. There is one for each pair of Directions and WriteKinds.
	WriteCount             int64
	Directions, WriteKinds []string
	// Report receives each result.
	Report func(DrainResult)
}

// DrainResult has the figures of one backlog. bench/README.md defines them.
type DrainResult struct {
	Direction, WriteKind                        string
	ChangeCount                                 int64
	ChangesPerSecond, WalsenderChangesPerSecond float64
	AgentMicroseconds, PostgresMicroseconds     float64
}

// drainRunner holds the state of MeasureDrains.
type drainRunner struct {
	DrainConfig
	testbed          *tempcluster.Testbed
	oldDSNs, newDSNs []string
	// newRows tells which new shard has a key.
	newRows      experiment.Distribution
	backlogCount int64
}

// MeasureDrains builds and drains each backlog on a temporary cluster, and then verifies the move.
func MeasureDrains(ctx context.Context, config DrainConfig) (err error) {
	config.Cluster.ShardCount = 1
	r := &drainRunner{DrainConfig: config}
	if r.testbed, err = tempcluster.CreateTestbed(config.Cluster, config.Shape, config.RowCount*config.Shape.GetRowBytes()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.testbed.Destroy()) }()
	if err := r.startMove(ctx); err != nil {
		return err
	}
	for _, direction := range Directions {
		if !slices.Contains(config.Directions, direction) {
			continue
		}
		if direction != DirectionForward {
			if _, err := r.testbed.RunCommand(ctx, "reshard", "cutover"); err != nil {
				return err
			}
		}
		for _, writeKind := range config.WriteKinds {
			if err := r.measureDrain(ctx, direction, writeKind); err != nil {
				return fmt.Errorf("%s backlog of %s writes: %w", direction, writeKind, err)
			}
		}
	}
	_, err = r.testbed.RunCommand(ctx, "reshard", "verify")
	return err
}

func (r *drainRunner) startMove(ctx context.Context) (err error) {
	if err := r.testbed.Start(ctx); err != nil {
		return err
	}
	if err := r.testbed.SeedDataset(ctx); err != nil {
		return err
	}
	if _, err := r.testbed.RunCommand(ctx, "reshard", "start", "--wait", "--shards", fmt.Sprint(r.TargetShardCount),
		"--key", workload.NewKey); err != nil {
		return err
	}
	if r.oldDSNs, err = r.testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutCurrent); err != nil {
		return err
	}
	if r.newDSNs, err = r.testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutTarget); err != nil {
		return err
	}
	r.newRows, err = experiment.ReadDistribution(ctx, r.newDSNs)
	return err
}

func (r *drainRunner) createBacklog(direction, writeKind string) *workload.Backlog {
	r.backlogCount++
	backlog := &workload.Backlog{
		Dataset: r.testbed.Dataset, PrimaryDSNs: r.newDSNs, WriteCount: r.WriteCount, HasOnlySmallUpdates: writeKind == WritesSmall,
		ClientIndex: r.backlogCount,
	}
	switch direction {
	case DirectionForward:
		backlog.PrimaryDSNs, backlog.FindShardIndex = r.oldDSNs, func(history.Key) int { return 0 }
		return backlog
	case DirectionReverseSingle:
		backlog.PrimaryDSNs = r.newDSNs[:1]
	}
	backlog.FindShardIndex = func(key history.Key) int {
		return slices.IndexFunc(r.newRows[:len(backlog.PrimaryDSNs)], func(rowCounts map[experiment.KeyGroup]int64) bool {
			return rowCounts[experiment.KeyGroup{CustomerID: key.CustomerID, TenantID: key.TenantID, AccountID: key.AccountID}] > 0
		})
	}
	return backlog
}

func (r *drainRunner) measureDrain(ctx context.Context, direction, writeKind string) error {
	backlog, sourceLayout, destinationDSNs := r.createBacklog(direction, writeKind), tempcluster.LayoutTarget, r.oldDSNs
	if direction == DirectionForward {
		sourceLayout, destinationDSNs = tempcluster.LayoutCurrent, r.newDSNs
	}
	sourceDSNs := backlog.PrimaryDSNs
	if err := experiment.QueryShards(ctx, sourceDSNs, createBareSlot); err != nil {
		return err
	}
	//nolint:errcheck // Only repeats the call below after a failure.
	defer signalWalsenders(context.WithoutCancel(ctx), sourceDSNs, syscall.SIGCONT)
	if err := signalWalsenders(ctx, sourceDSNs, syscall.SIGSTOP); err != nil {
		return err
	}
	if err := backlog.Write(ctx); err != nil {
		return err
	}
	ends, err := r.markBacklogEnds(ctx, sourceLayout, sourceDSNs)
	if err != nil {
		return err
	}

	var changeCount atomic.Int64
	bareStart := time.Now()
	if err := experiment.QueryShards(ctx, sourceDSNs, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		count, err := discardBareSlot(ctx, conn, ends[shardIndex].lsn)
		changeCount.Add(count)
		return err
	}); err != nil {
		return err
	}
	result := DrainResult{Direction: direction, WriteKind: writeKind, ChangeCount: changeCount.Load()}
	result.WalsenderChangesPerSecond = float64(result.ChangeCount) / time.Since(bareStart).Seconds()
	if err := r.drainBacklog(ctx, sourceDSNs, destinationDSNs, ends, &result); err != nil {
		return err
	}
	r.Report(result)
	return nil
}

// backlogEnd is a position in the log of a source that follows its backlog, and precedes a change for every destination.
type backlogEnd struct {
	source string
	lsn    walpos.LSN
}

func (r *drainRunner) markBacklogEnds(ctx context.Context, sourceLayout string, sourceDSNs []string) ([]backlogEnd, error) {
	status, err := r.testbed.GetClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	var accountIDs []int64
	for _, rowCounts := range r.newRows {
		for key := range rowCounts {
			accountIDs = append(accountIDs, key.AccountID)
			break
		}
	}
	ends := make([]backlogEnd, len(sourceDSNs))
	err = experiment.QueryShards(ctx, sourceDSNs, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		ends[shardIndex].source = status.ListShards(sourceLayout)[shardIndex].Name
		err := conn.QueryRow(ctx,
			"SELECT pg_current_wal_insert_lsn()::text, set_config('pgrekey.is_routed', 'on', false)").Scan(&ends[shardIndex].lsn, nil)
		if err == nil {
			_, err = conn.Exec(ctx, "UPDATE public.invoices SET version = version WHERE account_id = ANY ($1)", accountIDs)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return ends, experiment.WaitForStandbys(ctx, sourceDSNs, r.Cluster.ReplicaCount-1)
}

// drainBacklog resumes the walsenders, and measures until every destination's watermarks have passed ends.
func (r *drainRunner) drainBacklog(ctx context.Context, sourceDSNs, destinationDSNs []string, ends []backlogEnd, result *DrainResult,
) error {
	before, err := measure.ReadClusterUsage(r.testbed.DataDirectory)
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := signalWalsenders(ctx, sourceDSNs, syscall.SIGCONT); err != nil {
		return err
	}
	if err := experiment.QueryShards(ctx, destinationDSNs, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		return waitForWatermarks(ctx, conn, ends)
	}); err != nil {
		return err
	}
	result.ChangesPerSecond = float64(result.ChangeCount) / time.Since(startTime).Seconds()
	if err := experiment.WaitForStandbys(ctx, destinationDSNs, r.Cluster.ReplicaCount-1); err != nil {
		return err
	}
	after, err := measure.ReadClusterUsage(r.testbed.DataDirectory)
	if err != nil {
		return err
	}
	computeMicroseconds := func(role string) float64 {
		return (after.Roles[role].CPUSeconds - before.Roles[role].CPUSeconds) * 1e6 / float64(result.ChangeCount)
	}
	result.AgentMicroseconds, result.PostgresMicroseconds = computeMicroseconds("agent"), computeMicroseconds("postgres")
	return nil
}

func waitForWatermarks(ctx context.Context, conn *pgx.Conn, ends []backlogEnd) error {
	for len(ends) > 0 {
		var watermark uint64
		if err := conn.QueryRow(ctx, "SELECT lsn FROM pgrekey.stream WHERE source = $1", ends[0].source).Scan(&watermark); err != nil {
			return err
		}
		if walpos.LSN(watermark) >= ends[0].lsn {
			ends = ends[1:]
		} else if err := timeutil.Sleep(ctx, watermarkPollInterval); err != nil {
			return err
		}
	}
	return nil
}
