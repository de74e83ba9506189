// Package router measures the same pgbench workloads on PostgreSQL directly, through PgBouncer and through a router.
//
// Clients reach both proxies without TLS, as on an application's host. Every connection to PostgreSQL uses TLS.
package router

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

type options struct {
	cluster       tempcluster.ClusterOptions
	shardCounts   []int
	seconds       int
	filter        string
	isInMove      bool
	pgBouncerPath string
}

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	o := options{cluster: tempcluster.ClusterOptions{RouterCount: 1, ExtraSchema: schemaSQL}}
	command := &cobra.Command{
		Use: "router", Short: "Measure a router beside PostgreSQL and PgBouncer on temporary local clusters", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runBenchmark(command.Context(), o) },
	}
	benchcmd.AddClusterFlags(command, &o.cluster, 1)
	flags := command.Flags()
	flags.StringVar(&o.pgBouncerPath, "pgbouncer", "/usr/sbin/pgbouncer", "the PgBouncer program")
	flags.IntSliceVar(&o.shardCounts, "shards", []int{1, 4, 64},
		"shard count of each cluster; PostgreSQL and PgBouncer are measured on one shard")
	flags.IntVar(&o.seconds, "seconds", 2, "duration of each measurement")
	flags.StringVar(&o.filter, "run", "", "regular expression that selects measurements by 'WORKLOAD/ENDPOINT'")
	flags.BoolVar(&o.isInMove, "move", false, "measure while a move is streaming and no range is cut over")
	return command
}

func runBenchmark(ctx context.Context, o options) error {
	filter, err := regexp.Compile(o.filter)
	if err != nil {
		return fmt.Errorf("--run: %w", err)
	}
	printHeader()
	for _, o.cluster.ShardCount = range o.shardCounts {
		if err := measureCluster(ctx, o, filter); err != nil {
			return err
		}
	}
	return nil
}

func measureCluster(ctx context.Context, o options, filter *regexp.Regexp) (err error) {
	bed, err := createTestbed(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bed.destroyClusters()) }()
	if err := bed.startClusters(ctx); err != nil {
		return err
	}
	for _, measured := range workloads {
		var direct *result
		for _, target := range bed.endpoints {
			if !measured.appliesTo(target, o.cluster.ShardCount) || !filter.MatchString(measured.name+"/"+target.name) {
				continue
			}
			result, err := bed.measureWorkload(ctx, measured, target)
			if err != nil {
				return fmt.Errorf("%s/%s: %w", measured.name, target.name, err)
			}
			result.printRow(measured.name, target.name, o.cluster.ShardCount, direct)
			if target.name == postgresName && measured.rate > 0 {
				direct = result
			}
		}
	}
	return nil
}
