// Package retention runs a slow backfill under heavy writes with a small max_slot_wal_keep_size.
// It fails if a slot is lost, and prints what the move retains over time.
package retention

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

const (
	shardCount, targetShardCount = 2, 4
	sampleCount                  = 30
)

type benchmark struct {
	cluster                  tempcluster.ClusterOptions
	load                     workload.Config
	duration                 time.Duration
	megabytes, keepMegabytes int64
	testbed                  *tempcluster.Testbed
}

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	b := &benchmark{}
	command := &cobra.Command{
		Use: "retention", Short: "Run a slow backfill under heavy writes with a small max_slot_wal_keep_size", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return b.run(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&b.cluster.Binary, "binary", "bin/pgrekey", "the pgrekey program to measure")
	flags.DurationVar(&b.duration, "duration", 30*time.Minute, "time for which the backfill is throttled")
	flags.Int64Var(&b.megabytes, "megabytes", 1000, "logical size of the data")
	flags.Int64Var(&b.keepMegabytes, "keep-megabytes", 16, "max_slot_wal_keep_size")
	flags.Float64Var(&b.load.WriteRate, "write-rate", 600, "writes per second")
	flags.Float64Var(&b.load.ReadRate, "read-rate", 100, "reads per second")
	return command
}

func (b *benchmark) run(ctx context.Context) (err error) {
	b.cluster.ShardCount = shardCount
	// Only a checkpoint invalidates a slot, and wal_keep_size would protect it.
	for _, setting := range []string{
		fmt.Sprintf("max_slot_wal_keep_size=%dMB", b.keepMegabytes), "wal_keep_size=0", "checkpoint_timeout=30s",
	} {
		b.cluster.ExtraArguments = append(b.cluster.ExtraArguments, "--postgres-setting", setting)
	}
	if b.testbed, err = tempcluster.CreateTestbed(b.cluster, workload.ShapeRandomText, b.megabytes*1e6); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			fmt.Fprint(os.Stderr, b.testbed.FormatLogTails())
		}
		err = errors.Join(err, b.testbed.Destroy())
	}()
	for _, stage := range []func(context.Context) error{b.testbed.Start, b.testbed.SeedDataset, b.startMove, b.watchBackfill, b.finishMove} {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	return nil
}

// startMove chooses a rate at which the backfill outlasts the duration, even if each source has its own host.
func (b *benchmark) startMove(ctx context.Context) error {
	if err := b.testbed.StartLoad(ctx, b.load); err != nil {
		return err
	}
	rate := 0.8 * float64(b.megabytes) / shardCount / b.duration.Seconds()
	if _, err := b.testbed.RunCommand(ctx, "reshard", "throttle", "--max-rate", fmt.Sprintf("%fMB/s", rate)); err != nil {
		return err
	}
	_, err := b.testbed.RunCommand(ctx, "reshard", "start", "--shards", strconv.Itoa(targetShardCount), "--key", workload.NewKey)
	return err
}

func (b *benchmark) watchBackfill(ctx context.Context) error {
	dsns, err := b.testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutCurrent)
	if err != nil {
		return err
	}
	startPositions := make([]float64, len(dsns))
	for sampleIndex := range sampleCount + 1 {
		status, err := b.testbed.GetMoveStatus(ctx)
		if err != nil {
			return err
		}
		agentBytes, err := b.measureAgentMemory(ctx)
		if err != nil {
			return err
		}
		fmt.Printf("%6s %-12s copied %4d MB, largest agent %3d MB", time.Duration(sampleIndex)*b.duration/sampleCount,
			status.Phase, status.CopiedBytes/1e6, agentBytes/1e6)
		for shardIndex, dsn := range dsns {
			sample, err := sampleSource(ctx, dsn)
			if err != nil {
				return err
			}
			if sampleIndex == 0 {
				startPositions[shardIndex] = sample.Position
			}
			fmt.Printf(" | WAL %5.1fx the limit, slot retains %4.1f MB, snapshot age %3.0f s",
				(sample.Position-startPositions[shardIndex])/float64(b.keepMegabytes<<20), sample.RetainedBytes/1e6, sample.SnapshotSeconds)
		}
		if fmt.Println(); sampleIndex < sampleCount {
			if err := timeutil.Sleep(ctx, b.duration/sampleCount); err != nil {
				return err
			}
		}
	}
	return nil
}

type sourceSample struct{ Position, RetainedBytes, SnapshotSeconds float64 }

// sampleSource fails if the source has a slot of any generation but the first.
func sampleSource(ctx context.Context, dsn string) (sample sourceSample, err error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return sample, err
	}
	defer conn.Close(ctx)
	var isSlotLost bool
	err = conn.QueryRow(ctx, `SELECT (pg_current_wal_lsn() - '0/0')::float8, coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::float8,
		(SELECT coalesce(extract(epoch FROM now() - min(xact_start)), 0)::float8 FROM pg_stat_activity WHERE backend_type = 'client backend'
			AND backend_xmin IS NOT NULL),
		coalesce(bool_or(wal_status = 'lost' OR slot_name !~ '_1$'), false)
		FROM pg_replication_slots WHERE starts_with(slot_name, 'pgrekey_move')`).Scan(&sample.Position, &sample.RetainedBytes,
		&sample.SnapshotSeconds, &isSlotLost)
	if err == nil && isSlotLost {
		err = errors.New("a source lost its slot")
	}
	return sample, err
}

func (b *benchmark) measureAgentMemory(ctx context.Context) (largestBytes int, err error) {
	status, err := b.testbed.GetClusterStatus(ctx)
	if err != nil {
		return 0, err
	}
	for _, agent := range status.Agents {
		process, err := procfs.NewProc(agent.PID)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		largestBytes = max(largestBytes, stat.ResidentMemory())
	}
	return largestBytes, nil
}

func (b *benchmark) finishMove(ctx context.Context) error {
	startTime := time.Now()
	for _, arguments := range [][]string{{"reshard", "throttle", "--reset"}, {"reshard", "cutover"}} {
		if _, err := b.testbed.RunCommand(ctx, arguments...); err != nil {
			return err
		}
	}
	fmt.Printf("copied the rest, drained the inboxes, verified and cut over in %.1f s\n", time.Since(startTime).Seconds())
	sourceDSNs, err := b.testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutCurrent)
	if err != nil {
		return err
	}
	for _, dsn := range sourceDSNs {
		if _, err := sampleSource(ctx, dsn); err != nil {
			return err
		}
	}
	dsns, err := b.testbed.ListOwnerDSNs(ctx)
	if err != nil {
		return err
	}
	report, err := b.testbed.CheckHistory(ctx, dsns)
	if err != nil {
		return err
	}
	if fmt.Println(report); !report.HasPassed() {
		return errors.New("the checker found violations")
	}
	return nil
}
