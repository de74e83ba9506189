package replica

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

func formatHistoryPath(timeline uint32) string {
	return "pg_wal/" + physical.FormatHistoryName(timeline)
}

// historyFiles reads and writes the timeline history files in pg_wal.
type historyFiles struct {
	instance *postgres.Instance
}

// writePlaceholders makes the next promotion create newTimeline. PostgreSQL takes the first
// number after its own that has no history file, so the numbers between get an empty one.
func (h *historyFiles) writePlaceholders(currentTimeline, newTimeline uint32) error {
	for timeline := currentTimeline + 1; timeline < newTimeline; timeline++ {
		if err := h.instance.WriteDataFile(formatHistoryPath(timeline), ""); err != nil {
			return err
		}
	}
	return fileutil.Sync(h.instance.GetDataPath("pg_wal"))
}

// listLaterHistoryFiles returns the paths of the history files after timeline, in ascending order.
func (h *historyFiles) listLaterHistoryFiles(timeline uint32) ([]string, error) {
	entries, err := os.ReadDir(h.instance.GetDataPath("pg_wal"))
	var paths []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".history") && entry.Name() > filepath.Base(formatHistoryPath(timeline)) {
			paths = append(paths, h.instance.GetDataPath("pg_wal", entry.Name()))
		}
	}
	return paths, err
}

// removeTrailingPlaceholders removes the placeholders of an interrupted promotion, which would stop the startup.
func (h *historyFiles) removeTrailingPlaceholders() error {
	paths, err := h.listLaterHistoryFiles(0)
	if err != nil {
		return err
	}
	for _, path := range slices.Backward(paths) {
		if information, err := os.Stat(path); err != nil || information.Size() > 0 {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// readPrimaryLSN returns the flushed LSN. It fails unless the server is a primary on expectedTimeline.
func readPrimaryLSN(ctx context.Context, conn *pgx.Conn, expectedTimeline uint32) (uint64, error) {
	var lsn uint64
	var fileName string
	const query = "SELECT (lsn - '0/0')::bigint, pg_walfile_name(lsn) FROM pg_current_wal_flush_lsn() AS lsn"
	if err := conn.QueryRow(ctx, query).Scan(&lsn, &fileName); err != nil {
		return 0, err
	}
	if !strings.HasPrefix(fileName, fmt.Sprintf("%08X", expectedTimeline)) {
		return 0, fmt.Errorf("the primary writes WAL file %s, which is not on timeline %d", fileName, expectedTimeline)
	}
	return lsn, nil
}

// findCommonLSN returns the end of the WAL that the standby, which is at position, shares with the primary on primaryTimeline.
func (h *historyFiles) findCommonLSN(ctx context.Context, primary *pgx.Conn, primaryTimeline uint32, position shardmap.WALPosition,
) (commonLSN uint64, err error) {
	if position.Timeline == primaryTimeline {
		return position.LSN, nil
	}
	var primaryHistory string
	if err := primary.QueryRow(ctx, "SELECT pg_read_file($1)", formatHistoryPath(primaryTimeline)).Scan(&primaryHistory); err != nil {
		return 0, err
	}
	ownHistory, _ := os.ReadFile(h.instance.GetDataPath(formatHistoryPath(position.Timeline))) // Timeline 1 has none.
	ownEnds := postgres.ParseTimelineHistory(string(ownHistory))
	ownEnds[position.Timeline] = walpos.LSN(position.LSN)
	for timeline, endLSN := range postgres.ParseTimelineHistory(primaryHistory) {
		commonLSN = max(commonLSN, uint64(min(endLSN, ownEnds[timeline])))
	}
	return commonLSN, nil
}

func (h *historyFiles) hasHistoryFile(timeline uint32) bool {
	return timeline == 1 || fileutil.IsPresent(h.instance.GetDataPath(formatHistoryPath(timeline)))
}
