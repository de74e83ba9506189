package reader

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// errGap means that the log cannot bring some destination up to date. The Reader
// never continues past a gap: it drops its slot, and its successor begins a new generation.
var errGap = errors.New("the stream has a gap")

// logHistory identifies the log of the source's primary.
type logHistory struct {
	systemID string
	timeline int32
	// timelineEnds has the last position of the current timeline and of each of its ancestors.
	timelineEnds map[int32]walpos.LSN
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
	history := &logHistory{
		systemID: system.SystemID, timeline: system.Timeline, timelineEnds: map[int32]walpos.LSN{system.Timeline: walpos.LSN(system.XLogPos)},
	}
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

// readSlotPosition returns an error that wraps errGap unless r.sender.Generation is sufficient and has its slot.
func (r *Reader) readSlotPosition(ctx context.Context, conn *pgx.Conn) (position walpos.LSN, err error) {
	if r.sender.Generation < max(r.MinGeneration, 1) {
		return 0, fmt.Errorf("%w: generation %d is below the required %d", errGap, r.sender.Generation, max(r.MinGeneration, 1))
	}
	err = conn.QueryRow(ctx, `SELECT confirmed_flush_lsn::text FROM pg_replication_slots s WHERE slot_name = $1
		AND confirmed_flush_lsn IS NOT NULL AND wal_status <> 'lost' AND to_jsonb(s) ->> 'invalidation_reason' IS NULL`, r.getSlotName()).
		Scan(&position)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, fmt.Errorf("%w: the slot of generation %d is lost", errGap, r.sender.Generation)
	}
	return position, err
}

// destinationGapError is an errGap after which the next generation must exceed that of the destination.
type destinationGapError struct {
	generation int64
	reason     string
}

func (e *destinationGapError) Error() string { return errGap.Error() + ": " + e.reason }

func (e *destinationGapError) Unwrap() error { return errGap }

// openStream begins the generation on the destination unless it has done so, and returns its state. It blocks while the
// destination is absent. The error wraps errGap if the destination cannot continue with this generation.
func (r *Reader) openStream(ctx context.Context, stream *shufflepb.Stream) (*shufflepb.StreamState, error) {
	destination := stream.GetDestination()
	state, err := shuffle.CallAgent(ctx, r.Shuffle, destination, shufflepb.ShuffleClient.OpenStream, stream)
	if err == nil && state.GetGeneration() < stream.GetGeneration() && r.beginRequest != nil {
		request := proto.CloneOf(r.beginRequest)
		request.Stream = stream
		if state, err = shuffle.CallAgent(ctx, r.Shuffle, destination, shufflepb.ShuffleClient.BeginGeneration, request); err == nil {
			failpoint.Reach("generation-begun")
			return state, r.checkKeylessCopy(state)
		}
	}
	gap, position := &destinationGapError{generation: state.GetGeneration()}, state.GetWatermark().GetPosition().Decode()
	switch {
	case err != nil:
		return nil, err
	case state.GetGeneration() != stream.GetGeneration():
		gap.reason = fmt.Sprintf("shard %s has generation %d, not %d", destination, state.GetGeneration(), stream.GetGeneration())
	case r.beginRequest.GetStart().GetPosition().Decode().IsAfter(position):
		gap.reason = fmt.Sprintf("the watermark %s of shard %s precedes the start of generation %d", position, destination, gap.generation)
	case !r.history.containsWatermark(state.GetWatermark()):
		gap.reason = fmt.Sprintf("the watermark %s of shard %s is not in this server's history", position, destination)
	default:
		return state, r.checkKeylessCopy(state)
	}
	return nil, gap
}
