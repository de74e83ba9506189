package workload

import (
	"context"
	"fmt"
	"runtime"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// seedChunkBytes is the approximate size of one COPY.
const seedChunkBytes = 32 << 20

// Seed copies the dataset straight to primaryDSNs, the administrator DSNs of the
// old shards in layout order. It skips each empty DSN, so that on a deployed
// cluster every machine can seed its own shards.
func (d *Dataset) Seed(ctx context.Context, primaryDSNs []string) error {
	if len(primaryDSNs) != len(d.layout.Shards) {
		return fmt.Errorf("the dataset is for %d shards, but %d DSNs were given", len(d.layout.Shards), len(primaryDSNs))
	}
	chunkRowCount := seedChunkBytes / d.shape.GetRowBytes() * int64(len(primaryDSNs))
	chunkCount := (d.CountRows() + chunkRowCount - 1) / chunkRowCount
	err := runOnShards(ctx, primaryDSNs, chunkCount, func(ctx context.Context, conn *pgx.Conn, shardIndex int, chunkIndex int64) error {
		firstID := chunkIndex*chunkRowCount - d.CountRows()
		var keys []history.Key
		for id := firstID; id < min(firstID+chunkRowCount, 0); id++ {
			if key := d.GetKey(id); d.FindShardIndex(key.CustomerID) == shardIndex {
				keys = append(keys, key)
			}
		}
		return d.copyRows(ctx, conn, keys)
	})
	if err != nil {
		return err
	}
	// A database that has existed for a while has statistics, hint bits and no checkpoint backlog.
	return runOnShards(ctx, primaryDSNs, 1, func(ctx context.Context, conn *pgx.Conn, _ int, _ int64) error {
		if _, err := conn.Exec(ctx, "VACUUM (ANALYZE) public.invoices, public.invoice_lines"); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, "CHECKPOINT")
		return err
	})
}

// runOnShards calls run taskCount times for each shard, in parallel, each time with a new connection.
func runOnShards(ctx context.Context, dsns []string, taskCount int64,
	run func(ctx context.Context, conn *pgx.Conn, shardIndex int, taskIndex int64) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for taskIndex := range taskCount {
		for shardIndex, dsn := range dsns {
			if dsn == "" {
				continue
			}
			group.Go(func() error {
				conn, err := pgx.Connect(ctx, dsn)
				if err == nil {
					defer func() { _ = conn.Close(ctx) }()
					err = run(ctx, conn, shardIndex, taskIndex)
				}
				if err != nil {
					return fmt.Errorf("seed shard %d: %w", shardIndex, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (d *Dataset) copyRows(ctx context.Context, conn *pgx.Conn, keys []history.Key) error {
	// The rows satisfy the foreign keys and the fence by construction.
	if _, err := conn.Exec(ctx, "SET session_replication_role = replica; SET pgrekey.is_routed = on"); err != nil {
		return err
	}
	var lines [][]any
	var payload []byte
	_, err := conn.CopyFrom(ctx, pgx.Identifier{"public", "invoices"},
		[]string{"id", "customer_id", "tenant_id", "account_id", "number", "total", "version", "body", "details"},
		pgx.CopyFromSlice(len(keys), func(index int) ([]any, error) {
			key := keys[index]
			if d.shape.hasSeededLines(key.ID) {
				for lineIndex, amount := range splitTotal(-key.ID) {
					lines = append(lines, []any{key.ID*lineCount + int64(lineIndex), key.ID, key.CustomerID, key.TenantID, key.AccountID, amount})
				}
			}
			payload = d.shape.appendPayload(payload[:0], key.ID)
			body, details := d.shape.splitPayload(payload)
			return []any{key.ID, key.CustomerID, key.TenantID, key.AccountID, key.Number, -key.ID, int64(1), body, details}, nil
		}))
	if err != nil {
		return err
	}
	_, err = conn.CopyFrom(ctx, pgx.Identifier{"public", "invoice_lines"},
		[]string{"id", "invoice_id", "customer_id", "tenant_id", "account_id", "amount"}, pgx.CopyFromRows(lines))
	return err
}
