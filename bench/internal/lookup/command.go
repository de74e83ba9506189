// Package lookup measures statements by the old key after a move, on a temporary local cluster.
package lookup

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// extraSchema has three equal tables, of which the move indexes one by customer_id and one by id.
const extraSchema = `CREATE INDEX ON invoices (customer_id, id);
CREATE TABLE unindexed (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL);
CREATE TABLE by_customer (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL);
CREATE TABLE by_id (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL);
CREATE FUNCTION report_shard() RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'shard'; RETURN true; END $$;`

type options struct {
	cluster                          tempcluster.ClusterOptions
	targetShardCount, operationCount int
	megabytes                        int64
}

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	o := options{cluster: tempcluster.ClusterOptions{ShardCount: 4, RouterCount: 2, ExtraSchema: extraSchema}}
	command := &cobra.Command{
		Use: "lookup", Short: "Measure statements by the old key after a move", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runBenchmark(command.Context(), o) },
	}
	benchcmd.AddClusterFlags(command, &o.cluster, 3)
	flags := command.Flags()
	flags.IntVar(&o.targetShardCount, "target-shards", 64, "new shard count")
	flags.IntVar(&o.operationCount, "operations", 2000, "executions of each statement")
	flags.Int64Var(&o.megabytes, "megabytes", 100, "logical size of the data")
	return command
}

func runBenchmark(ctx context.Context, o options) (err error) {
	if o.operationCount < fanOutInterval {
		return fmt.Errorf("--operations is %d; it must be at least %d", o.operationCount, fanOutInterval)
	}
	testbed, err := tempcluster.CreateTestbed(o.cluster, workload.ShapeText, o.megabytes*1e6)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, testbed.Destroy()) }()
	if err := testbed.Start(ctx); err != nil {
		return err
	}
	if err := testbed.SeedDataset(ctx); err != nil {
		return err
	}
	_, err = testbed.RunCommand(ctx, "reshard", "run", "--shards", strconv.Itoa(o.targetShardCount),
		"--key", workload.NewKey, "--ignore-disk-space",
		"--no-default-lookups", "--lookup", "invoices.customer_id", "--lookup", "by_customer.customer_id", "--lookup", "by_id.id")
	if err != nil {
		return err
	}
	status, err := testbed.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	return measureStatements(ctx, status.Routers[0].DSN, status.Routers[1].DSN, o.operationCount)
}
