package mover

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// copyActivity has the last observed progress of each running COPY, by process ID. pg_stat_activity has only the start of a statement.
type copyActivity map[int32]copyProgress

type copyProgress struct {
	byteCount  int64
	changeTime time.Time
}

// listActiveProcesses returns the backends whose COPY has transferred data, or was first seen, within maxBlockerIdleDuration.
func (a *copyActivity) listActiveProcesses(ctx context.Context, conn *pgx.Conn) ([]int32, error) {
	observed, activePIDs := copyActivity{}, []int32{}
	var pid int32
	var byteCount int64
	rows, _ := conn.Query(ctx, "SELECT pid, coalesce(bytes_processed, 0) FROM pg_stat_progress_copy")
	_, err := pgx.ForEachRow(rows, []any{&pid, &byteCount}, func() error {
		progress, isKnown := (*a)[pid]
		if !isKnown || progress.byteCount != byteCount {
			progress = copyProgress{byteCount: byteCount, changeTime: time.Now()}
		}
		if observed[pid] = progress; time.Since(progress.changeTime) < maxBlockerIdleDuration {
			activePIDs = append(activePIDs, pid)
		}
		return nil
	})
	*a = observed
	return activePIDs, err
}
