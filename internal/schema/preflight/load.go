package preflight

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The write load is measured without a change to the source, from the end of its physical log
// (walsample.go). Where the log cannot be read, a shard's rate is the rate at which it assigns
// transaction ids, and the rows with a recent xmin show which keys those transactions wrote.
// journal/decisions/load-sampling.md has the accuracy of both.
const (
	// minRateInterval is the shortest time between the two readings of a transaction counter.
	minRateInterval = 500 * time.Millisecond
	// minTransactionCount is the number of measured transactions in the whole cluster below which it is idle.
	minTransactionCount = 64
	// loggedWritesPerTargetShard gives a standard error of about 2% for a shard's load.
	loggedWritesPerTargetShard = 2048
	// writesPerTargetShard is the number of transactions to observe by xmin. More would hide hot rows.
	writesPerTargetShard = 512
	// loadPageCount is the number of pages that are searched for recent rows in the whole cluster.
	loadPageCount = 256 << 10
	// maxWritesPerSource bounds the sample of one source.
	maxWritesPerSource = 64 << 10
)

// transactionCounter is one reading of a shard's highest completed transaction id.
type transactionCounter struct {
	value int64
	// walBytes is the position of the log.
	walBytes int64
	readTime time.Time
}

func readTransactionCounter(ctx context.Context, conn *pgx.Conn) (transactionCounter, error) {
	var value, walBytes int64
	if err := conn.QueryRow(ctx, `SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint,
		CASE WHEN pg_is_in_recovery() THEN 0 ELSE (pg_current_wal_lsn() - '0/0')::bigint END`).Scan(&value, &walBytes); err != nil {
		return transactionCounter{}, fmt.Errorf("read the transaction counter: %w", err)
	}
	return transactionCounter{value: value, walBytes: walBytes, readTime: time.Now()}, nil
}

// sampleLoad adds samples of the write load to each source, unless the cluster is idle. The samples of bytes must exist.
func sampleLoad(ctx context.Context, sources []*source, target *shardmap.Layout) error {
	if err := observeWrites(ctx, sources, target); err != nil {
		return err
	}
	var transactionCount int64
	var clusterRate, clusterPages float64
	for _, source := range sources {
		_, total := source.listSampledTables(target)
		clusterPages += total.HeapPages
		clusterRate += source.computeWriteRate()
		transactionCount += source.lastCounter.value - source.firstCounter.value
	}
	if transactionCount < minTransactionCount {
		return nil
	}
	return runOnSources(ctx, sources, func(ctx context.Context, source *source) error {
		tables, total := source.listSampledTables(target)
		rate := source.computeWriteRate()
		if rate == 0 || len(tables) == 0 {
			return nil
		}
		if source.canReadWAL {
			source.sampledWriteCount = len(source.writtenIDs)
			source.samples = append(source.samples, placement.DistributeLoad(source.writtenIDs, rate, source.samples)...)
			return nil
		}
		pageFraction := min(1, loadPageCount/clusterPages, maxPagesPerSource/total.HeapPages)
		writeCount := float64(writesPerTargetShard*len(target.Shards)) * rate / clusterRate
		maxAge := int64(min(math.Ceil(writeCount/pageFraction), math.MaxInt32/2))
		var writes []placement.RecentWrite
		err := source.reader.WaitUntilCurrent(ctx)
		if err == nil {
			err = source.reader.RunQuery(ctx, func(ctx context.Context, _ *pgx.Conn) (err error) {
				writes, err = source.readRecentWrites(ctx, tables, pageFraction, maxAge)
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("sample the recent writes: %w", err)
		}
		source.sampledWriteCount = len(writes)
		source.samples = append(source.samples, placement.EstimateLoad(writes, rate, source.samples)...)
		return nil
	})
}

// observeWrites runs measureRate on sources, and again after a wait if their WAL has too few writes.
func observeWrites(ctx context.Context, sources []*source, target *shardmap.Layout) error {
	loggedWriteCount := min(loggedWritesPerTargetShard*len(target.Shards)/len(sources), maxWritesPerSource)
	firstCounters := map[*source]transactionCounter{}
	for _, source := range sources {
		firstCounters[source] = source.firstCounter
	}
	measureSource := func(ctx context.Context, source *source) error {
		tables, _ := source.listSampledTables(target)
		source.firstCounter = firstCounters[source]
		return source.measureRate(ctx, tables, loggedWriteCount)
	}
	if err := runOnSources(ctx, sources, measureSource); err != nil {
		return err
	}
	observation := sumLoadHistory(sources).computeObservation(len(target.Shards))
	if observation == 0 {
		return nil
	}
	if err := timeutil.Sleep(ctx, observation); err != nil {
		return err
	}
	return runOnSources(ctx, sources, measureSource)
}

// measureRate sets the counters, and writtenIDs if the log can be read.
func (s *source) measureRate(ctx context.Context, tables []sampledTable, loggedWriteCount int) (err error) {
	if s.canReadWAL, err = canReadWAL(ctx, s.adminConn); err != nil {
		return err
	}
	if s.canReadWAL {
		if s.writtenIDs, err = s.sampleWAL(ctx, tables, loggedWriteCount); err != nil {
			return fmt.Errorf("sample the log: %w", err)
		}
		return nil
	}
	if err := timeutil.Sleep(ctx, time.Until(s.firstCounter.readTime.Add(minRateInterval))); err != nil {
		return err
	}
	s.lastCounter, err = readTransactionCounter(ctx, s.conn)
	return err
}

// computeWriteRate returns the write transactions per second between the two readings of the counter.
func (s *source) computeWriteRate() float64 {
	return float64(s.lastCounter.value-s.firstCounter.value) / s.lastCounter.readTime.Sub(s.firstCounter.readTime).Seconds()
}

// computeWALRate returns the bytes of WAL per second between the two readings of the counter.
func (s *source) computeWALRate() float64 {
	return float64(s.lastCounter.walBytes-s.firstCounter.walBytes) / s.lastCounter.readTime.Sub(s.firstCounter.readTime).Seconds()
}

// readRecentWrites returns the newest distinct writes of age up to maxAge, newest
// first. It is one statement so that all tables have the same snapshot and origin of ages.
func (s *source) readRecentWrites(ctx context.Context, tables []sampledTable, pageFraction float64, maxAge int64,
) ([]placement.RecentWrite, error) {
	scans := make([]string, len(tables))
	for index, table := range tables {
		scans[index] = fmt.Sprintf("SELECT %s, age(xmin), %s FROM %s TABLESAMPLE SYSTEM ($1) WHERE age(xmin) BETWEEN 1 AND $2",
			table.idExpression, table.valuesExpression, table.Name)
	}
	rows, err := s.reader.Conn.Query(ctx, "SELECT DISTINCT * FROM ("+strings.Join(scans, " UNION ALL ")+") AS writes ORDER BY 2 LIMIT $3",
		100*pageFraction, maxAge, maxWritesPerSource)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (write placement.RecentWrite, err error) {
		var values []string
		err = row.Scan(&write.ID, &write.Age, &values)
		s.labels.addKey(write.ID, values)
		return write, err
	})
}
