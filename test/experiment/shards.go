package experiment

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
)

const replayPollInterval = 10 * time.Millisecond

// Balance compares the fullest and the busiest shard of a layout with the mean of its shards.
type Balance struct {
	RowCounts     []int64 `json:"row_counts"`
	WriteCounts   []int64 `json:"write_counts"`
	RowRatio      float64 `json:"max_to_mean_rows"`
	WriteRatio    float64 `json:"max_to_mean_writes"`
	MaxWriteShare float64 `json:"max_write_share"`
	// NoiseWriteRatio is the expected WriteRatio of a perfect layout, with as many writes.
	NoiseWriteRatio        float64 `json:"noise_max_to_mean_writes"`
	SingleShardTenantShare float64 `json:"single_shard_tenant_share"`
}

// keyGroup is the invoices that have equal values of both shard keys.
type keyGroup struct{ customerID, tenantID, accountID int64 }

// distribution has, for each shard, the row count of each keyGroup.
type distribution []map[keyGroup]int64

func queryShards(ctx context.Context, dsns []string, query func(ctx context.Context, conn *pgx.Conn, shardIndex int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex, dsn := range dsns {
		group.Go(func() error {
			conn, err := pgx.Connect(ctx, dsn)
			if err != nil {
				return err
			}
			defer func() { _ = conn.Close(ctx) }()
			return query(ctx, conn, shardIndex)
		})
	}
	return group.Wait()
}

func readDistribution(ctx context.Context, dsns []string) (distribution, error) {
	shards := make(distribution, len(dsns))
	return shards, queryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		shards[shardIndex] = map[keyGroup]int64{}
		var key keyGroup
		var rowCount int64
		rows, _ := conn.Query(ctx, "SELECT customer_id, tenant_id, account_id, count(*) FROM public.invoices GROUP BY 1, 2, 3")
		_, err := pgx.ForEachRow(rows, []any{&key.customerID, &key.tenantID, &key.accountID, &rowCount}, func() error {
			shards[shardIndex][key] = rowCount
			return nil
		})
		return err
	})
}

// computeBalance attributes every write in operations from startTime on to the shard that stores its keys.
func (d distribution) computeBalance(operations history.History, startTime history.Time) Balance {
	writeCounts := map[keyGroup]int64{}
	for index := range operations {
		if key := operations[index].Key; operations[index].Kind.IsWrite() && operations[index].IntendedTime >= startTime {
			writeCounts[keyGroup{key.CustomerID, key.TenantID, key.AccountID}]++
		}
	}
	balance := Balance{RowCounts: make([]int64, len(d)), WriteCounts: make([]int64, len(d))}
	for shardIndex, rowCounts := range d {
		for key, rowCount := range rowCounts {
			balance.RowCounts[shardIndex] += rowCount
			balance.WriteCounts[shardIndex] += writeCounts[key]
		}
	}
	balance.MaxWriteShare = computeMaxShare(balance.WriteCounts)
	balance.RowRatio, balance.WriteRatio = computeMaxShare(balance.RowCounts)*float64(len(d)), balance.MaxWriteShare*float64(len(d))
	balance.NoiseWriteRatio, balance.SingleShardTenantShare = simulateUniformRatio(balance.WriteCounts), d.computeSingleShardTenantShare()
	return balance
}

// simulateUniformRatio returns the mean ratio of maximum to mean if the sum of counts falls uniformly on as many shards.
func simulateUniformRatio(counts []int64) (ratio float64) {
	const trialCount = 16
	for range trialCount {
		simulated := make([]int64, len(counts))
		for _, count := range counts {
			for range count {
				simulated[rand.IntN(len(counts))]++
			}
		}
		ratio += computeMaxShare(simulated) * float64(len(counts)) / trialCount
	}
	return ratio
}

func (d distribution) computeSingleShardTenantShare() float64 {
	shardIndexes, isSplit := map[int64]int{}, map[int64]bool{}
	for shardIndex, rowCounts := range d {
		for key := range rowCounts {
			if previous, isKnown := shardIndexes[key.tenantID]; isKnown && previous != shardIndex {
				isSplit[key.tenantID] = true
			}
			shardIndexes[key.tenantID] = shardIndex
		}
	}
	return 1 - divide(float64(len(isSplit)), float64(len(shardIndexes)))
}

func computeMaxShare(counts []int64) float64 {
	var sum int64
	for _, count := range counts {
		sum += count
	}
	return float64(slices.Max(counts)) / float64(max(sum, 1))
}

// WaitForStandbys waits until standbyCount standbys of each primary have flushed and replayed its present WAL.
func WaitForStandbys(ctx context.Context, dsns []string, standbyCount int) error {
	return queryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		var position string
		if err := conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&position); err != nil {
			return err
		}
		for {
			var caughtUpCount int
			err := conn.QueryRow(ctx, `SELECT count(*) FROM pg_stat_replication JOIN pg_stat_activity USING (pid)
				WHERE datid IS NULL AND flush_lsn >= $1::pg_lsn AND replay_lsn >= $1::pg_lsn`, position).Scan(&caughtUpCount)
			if err != nil || caughtUpCount >= standbyCount {
				return err
			}
			if err := timeutil.Sleep(ctx, replayPollInterval); err != nil {
				return err
			}
		}
	})
}

// checkpointReplicas makes every replica recycle the WAL of the seeding. A database that has existed for
// a while writes into recycled segments, and flushing one takes half as long as flushing a new file.
func checkpointReplicas(ctx context.Context, cluster *harness.Cluster) error {
	status, err := cluster.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	var dsns []string
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			dsns = append(dsns, replica.DSN)
		}
	}
	return queryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		_, err := conn.Exec(ctx, "CHECKPOINT")
		return err
	})
}
