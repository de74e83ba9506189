package endurance

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	maxRepetitionDuration = 30 * time.Second
	copiedBytesQuery      = `SELECT json_object_agg(source, byte_count)
		FROM (SELECT source, sum(byte_count) AS byte_count FROM pgrekey.copy_progress GROUP BY source) AS sums`
)

// repetition is the time for which a scan has run without passing its earlier progress.
// It bounds the work that a fault repeats, and includes the time in which the scan waits for the fault's end.
type repetition struct {
	scanName string
	duration time.Duration
}

func (r repetition) String() string {
	return fmt.Sprintf("%.0f s, in %s", r.duration.Seconds(), r.scanName)
}

type scanRecord struct {
	maxByteCount     int64
	repeatedDuration time.Duration
}

// repetitionMonitor is safe for concurrent use.
type repetitionMonitor struct {
	mutex sync.Mutex
	// copiedBytes has the committed COPY data, by destination and source.
	copiedBytes map[string]map[string]int64
	scans       map[string]scanRecord
	statusTime  time.Time
	longest     repetition
}

func newRepetitionMonitor() *repetitionMonitor {
	return &repetitionMonitor{copiedBytes: map[string]map[string]int64{}, scans: map[string]scanRecord{}}
}

// recordStatus returns the longest repetition of the scans that run in status. A new verification of the same request repeats the earlier.
func (m *repetitionMonitor) recordStatus(now time.Time, status *tempcluster.MoveStatus) (longest repetition) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recordScan := func(name string, byteCount int64) {
		record, exists := m.scans[name]
		record.repeatedDuration += now.Sub(m.statusTime)
		if !exists || byteCount > record.maxByteCount {
			record = scanRecord{maxByteCount: byteCount}
		}
		m.scans[name] = record
		if record.repeatedDuration >= longest.duration {
			longest = repetition{name, record.repeatedDuration}
		}
	}
	for _, source := range status.Sources {
		switch {
		case source.ScannedRole == "":
		case source.State == string(shardmap.PhaseCopying):
			recordScan("the copy of "+source.Shard, m.sumCopiedBytes(source.Shard))
		case source.ScannedBytes < source.TotalBytes: // Otherwise the figures can be those of the previous verification.
			recordScan(fmt.Sprintf("the verification of %s for request %d", source.Shard, status.Request.ID), source.ScannedBytes)
		}
	}
	m.statusTime = now
	if longest.duration > m.longest.duration {
		m.longest = longest
	}
	return longest
}

func (m *repetitionMonitor) sumCopiedBytes(source string) (byteCount int64) {
	for _, bytesBySource := range m.copiedBytes {
		byteCount += bytesBySource[source]
	}
	return byteCount
}

func (m *repetitionMonitor) setCopiedBytes(destination string, bytesBySource map[string]int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.copiedBytes[destination] = bytesBySource
}

func listCopyDestinations(shardMap *shardmap.Map) []string {
	if shardMap.Move == nil || shardMap.Move.Phase != shardmap.PhaseCopying {
		return nil
	}
	return shardMap.Move.Target.Shards
}

func (b *benchmark) watchCopies(ctx context.Context) error {
	return b.watchPrimaries(ctx, listCopyDestinations, func(ctx context.Context, primary *primaryConnection) {
		for timeutil.Sleep(ctx, sampleInterval) == nil && listCopyDestinations(b.cluster.View.GetState().Map) != nil {
			var bytesBySource map[string]int64
			err := primary.runQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
				return conn.QueryRow(ctx, copiedBytesQuery).Scan(&bytesBySource)
			})
			if err == nil {
				b.repetitions.setCopiedBytes(primary.shard, bytesBySource)
			}
		}
	})
}
