// Package fence measures the CPU time that a primary's backends spend on a narrow statement, and on three in a transaction or a pipeline:
// directly, behind a router, and behind a router during a move.
//
// The direct statements run in another database of the same primary, which has no fence. Both kinds use TLS and prepared statements.
package fence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

const (
	directDatabase = "direct"
	schemaSQL      = `CREATE TABLE public.items (customer_id bigint, tenant_id bigint, account_id bigint, total bigint NOT NULL DEFAULT 0,
		id bigserial UNIQUE, created_at timestamptz NOT NULL DEFAULT now(),
		body text NOT NULL DEFAULT repeat('x', 64), PRIMARY KEY (customer_id, tenant_id, account_id)) WITH (fillfactor = 70);
		CREATE TABLE public.notes (id bigserial PRIMARY KEY, customer_id bigint, tenant_id bigint, account_id bigint);`
)

type options struct {
	cluster                                 tempcluster.ClusterOptions
	clientCount, roundCount, statementCount int
}

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	o := options{cluster: tempcluster.ClusterOptions{ShardCount: 1, RouterCount: 1, ExtraSchema: schemaSQL}}
	command := &cobra.Command{
		Use: "fence", Short: "Measure the backend CPU time of narrow statements: direct, routed and during a move", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runBenchmark(command.Context(), o) },
	}
	benchcmd.AddClusterFlags(command, &o.cluster, 1)
	flags := command.Flags()
	flags.IntVar(&o.clientCount, "clients", 8, "concurrent clients, each in a closed loop")
	flags.IntVar(&o.roundCount, "rounds", 9, "alternations of direct and routed statements")
	flags.IntVar(&o.statementCount, "statements", 500, "statements of each client in each round")
	return command
}

func runBenchmark(ctx context.Context, o options) (err error) {
	if min(o.clientCount, o.roundCount, o.statementCount) < 1 {
		return errors.New("--clients, --rounds and --statements must be at least 1")
	}
	cluster, err := tempcluster.CreateCluster(o.cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Destroy()) }()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	b := &benchmark{options: o}
	if err := b.connectEndpoints(ctx, cluster); err != nil {
		return err
	}
	fmt.Printf("%-11s %-5s %9s %9s %6s %s\n", "statement", "move", "direct us", "routed us", "ratio", "range of the ratio")
	if err := b.compareStatements(ctx, false); err != nil {
		return err
	}
	_, err = cluster.RunCommand(ctx, "reshard", "start", "--shards", "2", "--key", "tenant_id,account_id", "--wait")
	if err != nil {
		return err
	}
	return b.compareStatements(ctx, true)
}

// connectEndpoints opens connections that end with the cluster.
func (b *benchmark) connectEndpoints(ctx context.Context, cluster *tempcluster.Cluster) error {
	status, err := cluster.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	if b.administrator, err = pgx.Connect(ctx, status.Shards[0].GetPrimary().DSN); err != nil {
		return err
	}
	if _, err := b.administrator.Exec(ctx, "CREATE DATABASE "+directDatabase); err != nil {
		return err
	}
	config := b.administrator.Config()
	config.Database = directDatabase
	if b.direct, err = connectEndpoint(ctx, config, b.clientCount); err != nil {
		return err
	}
	if _, err := b.direct.clients[0].Exec(ctx, schemaSQL); err != nil {
		return err
	}
	if config, err = pgx.ParseConfig(status.Routers[0].DSN); err != nil {
		return err
	}
	b.routed, err = connectEndpoint(ctx, config, b.clientCount)
	return err
}
