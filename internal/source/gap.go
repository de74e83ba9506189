package source

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// errGap means that the log cannot bring some destination up to date. The Reader
// never continues past a gap: it drops its slot, and its successor begins a new generation.
var errGap = errors.New("the stream has a gap")

// logHistory identifies the log of the source's primary.
type logHistory struct {
	systemID string
	timeline int32
	// timelineEnds has the last position of the current timeline and of each of its ancestors.
	timelineEnds map[int32]pglogrepl.LSN
}

func readLogHistory(ctx context.Context, config *pgx.ConnConfig) (*logHistory, error) {
	conn, err := connectReplication(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	system, err := pglogrepl.IdentifySystem(ctx, conn)
	if err != nil {
		return nil, err
	}
	history := &logHistory{systemID: system.SystemID, timeline: system.Timeline, timelineEnds: map[int32]pglogrepl.LSN{system.Timeline: system.XLogPos}}
	if system.Timeline == 1 {
		return history, nil
	}
	file, err := pglogrepl.TimelineHistory(ctx, conn, system.Timeline)
	if err != nil {
		return nil, err
	}
	for timeline, end := range postgres.ParseTimelineHistory(string(file.Content)) {
		history.timelineEnds[int32(timeline)] = end //nolint:gosec // The replication protocol's representation.
	}
	return history, nil
}

func (h *logHistory) containsWatermark(watermark *shufflepb.Watermark) bool {
	end, isAncestor := h.timelineEnds[watermark.GetTimeline()]
	return watermark.GetSystemId() == h.systemID && isAncestor && watermark.GetPosition().Decode().LSN <= end
}

// checkResumable returns an error that wraps errGap unless the slot of r.generation
// still has every change that each destination lacks.
func (r *Reader) checkResumable(ctx context.Context, conn *pgx.Conn, states []*shufflepb.StreamState) error {
	if r.generation < max(r.MinGeneration, 1) {
		return fmt.Errorf("%w: generation %d is below the required %d", errGap, r.generation, max(r.MinGeneration, 1))
	}
	var slotPosition pglogrepl.LSN
	err := conn.QueryRow(ctx, `SELECT confirmed_flush_lsn::text FROM pg_replication_slots s WHERE slot_name = $1 AND confirmed_flush_lsn IS NOT NULL
		AND wal_status <> 'lost' AND to_jsonb(s) ->> 'invalidation_reason' IS NULL`, formatSlotName(r.Schema, r.generation)).Scan(&slotPosition)
	if errors.Is(err, pgx.ErrNoRows) {
		return fmt.Errorf("%w: the slot of generation %d is lost", errGap, r.generation)
	} else if err != nil {
		return err
	}
	for peerIndex, state := range states {
		destination, position := r.Schema.PeerLayout.Shards[peerIndex], state.GetWatermark().GetPosition().Decode()
		switch {
		case state.GetGeneration() != r.generation:
			return fmt.Errorf("%w: shard %s has generation %d, not %d", errGap, destination, state.GetGeneration(), r.generation)
		case !r.history.containsWatermark(state.GetWatermark()):
			return fmt.Errorf("%w: the watermark %s of shard %s is not in this server's history", errGap, position, destination)
		case slotPosition > position.LSN:
			return fmt.Errorf("%w: the slot at %s is ahead of the watermark %s of shard %s", errGap, slotPosition, position, destination)
		}
	}
	return nil
}
