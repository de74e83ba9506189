package experiment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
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

func (b Balance) String() string {
	return fmt.Sprintf("the busiest of %d shards takes %.0f%% of the writes (%.2fx the mean); the largest has %.2fx the mean rows",
		len(b.RowCounts), 100*b.MaxWriteShare, b.WriteRatio, b.RowRatio)
}

// KeyGroup is the invoices that have equal values of both shard keys.
type KeyGroup struct{ CustomerID, TenantID, AccountID int64 }

// Distribution has, for each shard, the row count of each KeyGroup.
type Distribution []map[KeyGroup]int64

// QueryShards calls query in parallel, with a new connection to each of dsns.
func QueryShards(ctx context.Context, dsns []string, query func(ctx context.Context, conn *pgx.Conn, shardIndex int) error) error {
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

// ReadDistribution scans the primaries at dsns.
func ReadDistribution(ctx context.Context, dsns []string) (Distribution, error) {
	shards := make(Distribution, len(dsns))
	return shards, QueryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		shards[shardIndex] = map[KeyGroup]int64{}
		var key KeyGroup
		var rowCount int64
		rows, _ := conn.Query(ctx, "SELECT customer_id, tenant_id, account_id, count(*) FROM public.invoices GROUP BY 1, 2, 3")
		_, err := pgx.ForEachRow(rows, []any{&key.CustomerID, &key.TenantID, &key.AccountID, &rowCount}, func() error {
			shards[shardIndex][key] = rowCount
			return nil
		})
		return err
	})
}

// ComputeBalance attributes every write in operations from startTime on to the shard that stores its keys.
func (d Distribution) ComputeBalance(operations history.History, startTime history.Time) Balance {
	writeCounts := map[KeyGroup]int64{}
	for index := range operations {
		if key := operations[index].Key; operations[index].Kind.IsWrite() && operations[index].IntendedTime >= startTime {
			writeCounts[KeyGroup{key.CustomerID, key.TenantID, key.AccountID}]++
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

func (d Distribution) computeSingleShardTenantShare() float64 {
	shardIndexes, isSplit := map[int64]int{}, map[int64]bool{}
	for shardIndex, rowCounts := range d {
		for key := range rowCounts {
			if previous, isKnown := shardIndexes[key.TenantID]; isKnown && previous != shardIndex {
				isSplit[key.TenantID] = true
			}
			shardIndexes[key.TenantID] = shardIndex
		}
	}
	return 1 - float64(len(isSplit))/float64(max(len(shardIndexes), 1))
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
	return QueryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, _ int) error {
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
func checkpointReplicas(ctx context.Context, cluster *tempcluster.Cluster) error {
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
	return QueryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		_, err := conn.Exec(ctx, "CHECKPOINT")
		return err
	})
}
