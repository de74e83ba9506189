// Package peer re-keys the example schema by PostgreSQL's own logical replication, for comparison with pgrekey.
//
// It reads the cluster's serving shards, and the cluster's agents run its new shards, so both systems have the same
// servers, settings and priority. It has one filtered subscription for each pair of an old and a new shard.
// It neither verifies nor cuts over, so its time is a lower bound.
package peer

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// Name is the experiment.Pass.Name of the peer.
const Name = "native"

const (
	pollInterval = 100 * time.Millisecond
	// noCertificateOption names an absent file. libpq would otherwise look in the home directory of the agent's user.
	noCertificateOption = "&sslcert=/nonexistent"
	// maxErrorCount is the number of failures of a subscription's workers at which the run fails. PostgreSQL restarts them.
	maxErrorCount = 10
)

// A row filter may use only columns of the replica identity.
const identitySQL = `BEGIN; ALTER TABLE public.invoices REPLICA IDENTITY USING INDEX invoices_identity_key; COMMIT;
BEGIN; ALTER TABLE public.invoice_lines REPLICA IDENTITY FULL; COMMIT;`

// indexQuery returns the scripts that drop and create the indexes which back no constraint.
const indexQuery = `SELECT string_agg('DROP INDEX ' || indexrelid::regclass, ';'), array_agg(pg_get_indexdef(indexrelid))
FROM pg_index JOIN pg_class ON pg_class.oid = indrelid WHERE relnamespace = 'public'::regnamespace AND NOT indisunique`

// Options describes the new shards.
type Options struct {
	Shape            workload.Shape
	TargetShardCount int
	// Hosts is as in shardmap.Layout.
	Hosts []string
	// StartTargets, unless nil, replaces the agents. It returns the superuser DSNs of the new primaries.
	StartTargets func(context.Context) ([]string, error)
}

// replication is one re-key.
type replication struct {
	Options
	standbyCount           int
	sourceDSNs, targetDSNs []string
	// indexStatements has, for each new shard, the indexes that are built after the copy.
	indexStatements [][]string
	copiedBytes     int64
}

// BuildSettings returns the minimum of each PostgreSQL setting that the peer needs. A subscription has up to three workers.
func BuildSettings(sourceCount, targetCount int) map[string]int {
	const spareCount = 12
	return map[string]int{
		"max_logical_replication_workers": 3 * sourceCount, "max_worker_processes": 3*sourceCount + spareCount,
		"max_wal_senders": 3*targetCount + spareCount, "max_replication_slots": 3*max(sourceCount, targetCount) + spareCount,
	}
}

// BuildPass returns the pass that runs the peer under loads, and then removes it.
func BuildPass(options Options, loads []experiment.Load) experiment.Pass {
	r := &replication{Options: options}
	return experiment.Pass{Name: Name, Loads: loads, Peer: r, Undo: RemoveReplication, Steps: []experiment.Step{
		{Text: tempcluster.PhaseProvisioning, Action: r.createTargets},
		{Text: "preparing", Action: r.prepareShards},
		{Text: "copying", Action: r.copyRows},
		{Text: "indexing", Action: r.createIndexes},
		{Text: "catching up", Action: func(ctx context.Context, _ *experiment.Connection) error {
			_, err := r.WaitForTargets(ctx)
			return err
		}},
	}}
}

// GetCopiedBytes implements experiment.Peer. It is an estimate from the number of invoices that the new shards have inserted.
func (r *replication) GetCopiedBytes() int64 { return r.copiedBytes }

func (r *replication) prepareShards(ctx context.Context, _ *experiment.Connection) error {
	script := identitySQL
	for index := range r.targetDSNs {
		filter := fmt.Sprintf("WHERE ((hashint8(tenant_id * 1000003 + account_id) & 1048575) %% %d = %d)", len(r.targetDSNs), index)
		script += fmt.Sprintf("CREATE PUBLICATION native_%d FOR TABLE public.invoices %s, public.invoice_lines %[2]s;", index, filter)
	}
	if err := executeOnShards(ctx, r.sourceDSNs, script); err != nil {
		return err
	}
	r.indexStatements = make([][]string, len(r.targetDSNs))
	return experiment.QueryShards(ctx, r.targetDSNs, func(ctx context.Context, conn *pgx.Conn, index int) error {
		if _, err := conn.Exec(ctx, "SET search_path = public;"+example.Schema); err != nil {
			return err
		}
		// The name of a table's synchronization slot has only OIDs and the system identifier, which the instances of one host share.
		if _, err := conn.Exec(ctx, "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, $1)", index*len(r.sourceDSNs)); err != nil {
			return err
		}
		var dropScript string
		if err := conn.QueryRow(ctx, indexQuery).Scan(&dropScript, &r.indexStatements[index]); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, dropScript)
		return err
	})
}

func (r *replication) copyRows(ctx context.Context, _ *experiment.Connection) error {
	rowCounts := make([]int64, len(r.targetDSNs))
	err := experiment.QueryShards(ctx, r.targetDSNs, func(ctx context.Context, conn *pgx.Conn, targetIndex int) error {
		// The statements contain a password.
		if _, err := conn.Exec(ctx, "SET log_min_error_statement = panic"); err != nil {
			return err
		}
		for sourceIndex, dsn := range r.sourceDSNs {
			_, err := conn.Exec(ctx, fmt.Sprintf("CREATE SUBSCRIPTION native_%d_%d CONNECTION %s PUBLICATION native_%[1]d WITH (binary)",
				targetIndex, sourceIndex, sqltext.QuoteLiteral(dsn+noCertificateOption)))
			if err != nil {
				return err
			}
		}
		if err := waitUntilTrue(ctx, conn, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"); err != nil {
			return err
		}
		return conn.QueryRow(ctx, "SELECT pg_stat_get_tuples_inserted('public.invoices'::regclass)").Scan(&rowCounts[targetIndex])
	})
	r.copiedBytes = 0
	for _, rowCount := range rowCounts {
		r.copiedBytes += rowCount * r.Shape.GetRowBytes()
	}
	return err
}

func (r *replication) createIndexes(ctx context.Context, _ *experiment.Connection) error {
	return experiment.QueryShards(ctx, r.targetDSNs, func(ctx context.Context, conn *pgx.Conn, index int) error {
		for _, statement := range r.indexStatements[index] {
			if _, err := conn.Exec(ctx, statement); err != nil {
				return err
			}
		}
		return nil
	})
}

// WaitForTargets implements experiment.Peer. It also waits for the standbys of the new shards.
func (r *replication) WaitForTargets(ctx context.Context) ([]string, error) {
	positions := make([]string, len(r.sourceDSNs))
	err := experiment.QueryShards(ctx, r.sourceDSNs, func(ctx context.Context, conn *pgx.Conn, index int) error {
		return conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&positions[index])
	})
	if err != nil {
		return nil, err
	}
	err = experiment.QueryShards(ctx, r.targetDSNs, func(ctx context.Context, conn *pgx.Conn, targetIndex int) error {
		for sourceIndex, position := range positions {
			// An apply worker sets latest_end_lsn from a keepalive, after it has applied all earlier messages.
			err := waitUntilTrue(ctx, conn, "SELECT count(*) > 0 FROM pg_stat_subscription WHERE subname = $1 AND latest_end_lsn >= $2::pg_lsn",
				fmt.Sprintf("native_%d_%d", targetIndex, sourceIndex), position)
			if err != nil {
				return err
			}
		}
		// Apply workers commit asynchronously. This commit flushes their WAL.
		_, err := conn.Exec(ctx, "SELECT pg_logical_emit_message(true, 'native', '')")
		return err
	})
	if err != nil {
		return nil, err
	}
	return r.targetDSNs, experiment.WaitForStandbys(ctx, r.targetDSNs, r.standbyCount)
}

// waitUntilTrue polls query on a new shard, and fails if its subscriptions keep failing.
func waitUntilTrue(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) error {
	for {
		var isTrue bool
		var errorCount int64
		err := conn.QueryRow(ctx, "SELECT ("+query+"), max(apply_error_count + sync_error_count) FROM pg_stat_subscription_stats",
			arguments...).Scan(&isTrue, &errorCount)
		if err != nil || isTrue {
			return err
		}
		if errorCount >= maxErrorCount {
			return fmt.Errorf("a subscription on %s:%d has failed %d times; see its postgres.log",
				conn.Config().Host, conn.Config().Port, errorCount)
		}
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func executeOnShards(ctx context.Context, dsns []string, script string) error {
	return experiment.QueryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		_, err := conn.Exec(ctx, script)
		return err
	})
}
