package applier

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	maxVacuumBytes = 128 << 20
	vacuumInterval = 20 * time.Second
	// A page that leaves shared_buffers before it is frozen is written twice, on every replica. See journal/decisions/load-throughput.md.
	sharedBufferDivisor = 8
	// Each checkpoint doubles the WAL of the pages that are not frozen yet. Checkpoints are half of max_wal_size apart.
	maxWALDivisor = 64
)

// loadVacuum freezes the rows of the first backfill right behind the loader, which does not wait for it.
//
// With data checksums, the first change of a page after a checkpoint writes the whole page to
// the WAL. Left to the first read and to autovacuum, hint bits and freezing would thus log most of the
// data a second time, on three replicas. Vacuum skips frozen pages, so each run reads only the new ones.
type loadVacuum struct {
	builder *schemaBuilder
	// thresholdBytes is the load after which a run is due.
	thresholdBytes int
	// due has an element when enough rows have accumulated.
	due chan struct{}

	// mutex guards the fields below, which describe the load since the last run began.
	mutex      sync.Mutex
	tableNames map[string]bool
	byteCount  int
	startTime  time.Time
}

func newLoadVacuum(builder *schemaBuilder) *loadVacuum {
	return &loadVacuum{builder: builder, due: make(chan struct{}, 1)}
}

func (v *loadVacuum) readThreshold(ctx context.Context, conn *pgx.Conn) error {
	var sharedBufferBytes, maxWALBytes int
	err := conn.QueryRow(ctx, "SELECT pg_size_bytes(current_setting('shared_buffers')), pg_size_bytes(current_setting('max_wal_size'))").
		Scan(&sharedBufferBytes, &maxWALBytes)
	v.thresholdBytes = min(sharedBufferBytes/sharedBufferDivisor, maxWALBytes/maxWALDivisor, maxVacuumBytes)
	return err
}

// recordLoad notes byteCount committed bytes of the table called tableName.
func (v *loadVacuum) recordLoad(tableName string, byteCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.tableNames == nil {
		v.tableNames, v.startTime = map[string]bool{}, time.Now()
	}
	v.tableNames[tableName] = true
	v.byteCount += byteCount
	if v.isDue() && len(v.due) == 0 {
		v.due <- struct{}{}
	}
}

func (v *loadVacuum) isDue() bool {
	return v.byteCount >= v.thresholdBytes || time.Since(v.startTime) >= vacuumInterval
}

func (v *loadVacuum) takeDueTables() (tableNames []string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isDue() {
		tableNames, v.tableNames, v.byteCount = slices.Sorted(maps.Keys(v.tableNames)), nil, 0
	}
	return tableNames
}

func (v *loadVacuum) freezeLoadedRows(ctx context.Context) error {
	for {
		select {
		case <-v.due:
		case <-ctx.Done():
			return nil
		}
		if err := v.freezeTables(ctx, v.takeDueTables()); err != nil {
			return fmt.Errorf("freeze the loaded rows: %w", err)
		}
	}
}

func (v *loadVacuum) freezeTables(ctx context.Context, tableNames []string) error {
	// A resynchronization has few rows to freeze, and each run would scan the indexes.
	if len(tableNames) == 0 || v.builder.hasIndexes.Load() {
		return nil
	}
	v.builder.sessionMutex.Lock()
	defer v.builder.sessionMutex.Unlock()
	const command = "VACUUM (FREEZE, TRUNCATE false, INDEX_CLEANUP off, SKIP_LOCKED) "
	_, err := v.builder.session.conn.Exec(ctx, command+strings.Join(tableNames, ", "))
	return err
}
