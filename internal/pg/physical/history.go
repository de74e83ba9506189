// Package physical copies the files and the WAL of a PostgreSQL server.
//
// Unlike pg_basebackup, a Backup continues after any interruption, also from another server of the group.
// Unlike a standby's own WAL receiver, a Receiver also runs while the standby replays what it already has.
package physical

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// Position is a byte position in the WAL of a timeline.
type Position struct {
	Timeline uint32 `json:"timeline"`
	LSN      uint64 `json:"lsn"`
}

// History describes a timeline and its ancestors.
type History struct {
	timeline     uint32
	segmentBytes uint64
	ancestorEnds map[uint32]walpos.LSN
	// files has the content of each history file up to timeline, by name.
	files map[string]string
}

// FormatHistoryName returns the name of the history file of timeline in pg_wal.
func FormatHistoryName(timeline uint32) string { return fmt.Sprintf("%08X.history", timeline) }

// ReadHistory reads the history of timeline from the server of conn, which must have reached it.
func ReadHistory(ctx context.Context, conn *pgx.Conn, timeline uint32) (*History, error) {
	history := &History{timeline: timeline}
	err := conn.QueryRow(ctx, `SELECT pg_size_bytes(current_setting('wal_segment_size')),
		(SELECT json_object_agg(name, pg_read_file('pg_wal/' || name)) FROM pg_ls_dir('pg_wal') AS name
		 WHERE name ~ '^[0-9A-F]{8}\.history$' AND name <= $1 COLLATE "C")`, FormatHistoryName(timeline)).
		Scan(&history.segmentBytes, &history.files)
	if err != nil {
		return nil, fmt.Errorf("read the history of timeline %d: %w", timeline, err)
	}
	history.ancestorEnds = postgres.ParseTimelineHistory(history.files[FormatHistoryName(timeline)])
	return history, nil
}

// GetStartLSN returns the position at which the timeline forked from its parent, or 0.
func (h *History) GetStartLSN() (startLSN uint64) {
	for _, endLSN := range h.ancestorEnds {
		startLSN = max(startLSN, uint64(endLSN))
	}
	return startLSN
}

// Contains reports whether the WAL that ends at position is a prefix of the timeline's.
func (h *History) Contains(position Position) bool {
	endLSN, isAncestor := h.ancestorEnds[position.Timeline]
	return position.Timeline == h.timeline || isAncestor && position.LSN <= uint64(endLSN)
}

func (h *History) getSegmentStart(lsn uint64) uint64 { return lsn - lsn%h.segmentBytes }

// findSegmentTimeline returns the timeline whose file recovery reads for lsn, and the position from which it reads a later one's.
// The first file of a timeline repeats the start of its parent's last one.
func (h *History) findSegmentTimeline(lsn uint64) (timeline uint32, endLSN uint64) {
	timeline, endLSN = h.timeline, math.MaxUint64
	for ancestor, forkLSN := range h.ancestorEnds {
		if forkSegmentLSN := h.getSegmentStart(uint64(forkLSN)); lsn < forkSegmentLSN && ancestor < timeline {
			timeline, endLSN = ancestor, forkSegmentLSN
		}
	}
	return timeline, endLSN
}

// findResumeLSN returns the first position that is missing in a pg_wal that ends at end, on the timeline or an ancestor.
func (h *History) findResumeLSN(end Position) uint64 {
	if forkLSN, isAncestor := h.ancestorEnds[end.Timeline]; isAncestor {
		return min(end.LSN, h.getSegmentStart(uint64(forkLSN)))
	}
	return end.LSN
}

// FormatSegmentName returns the name of the segment that has the byte at position.
func (h *History) FormatSegmentName(position Position) string {
	return fmt.Sprintf("%08X%08X%08X", position.Timeline, position.LSN>>32, (position.LSN&math.MaxUint32)/h.segmentBytes)
}

// ListAncestorSegments returns the names of the segments that end after startLSN and by endLSN, and that recovery reads from an ancestor.
func (h *History) ListAncestorSegments(startLSN, endLSN uint64) (names []string) {
	for lsn := h.getSegmentStart(startLSN); lsn+h.segmentBytes <= endLSN; lsn += h.segmentBytes {
		if timeline, _ := h.findSegmentTimeline(lsn); timeline != h.timeline {
			names = append(names, h.FormatSegmentName(Position{Timeline: timeline, LSN: lsn}))
		}
	}
	return names
}
