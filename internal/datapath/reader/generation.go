package reader

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// openGeneration resumes the current generation or begins a new one, and returns the position of its slot.
// It asks no destination, since one can be absent. openStream compares each with the result.
func (r *Reader) openGeneration(ctx context.Context, conn *pgx.Conn) (slotLSN walpos.LSN, err error) {
	if err := releaseSlots(ctx, conn, r.Schema); err != nil {
		return 0, err
	}
	if r.history, err = readLogHistory(ctx, r.Config); err != nil {
		return 0, err
	}
	if err := r.loadGeneration(ctx, conn); err != nil {
		return 0, err
	}
	if err := r.restoreSlot(ctx, conn); err != nil {
		return 0, err
	}
	if slotLSN, err = r.readSlotPosition(ctx, conn); !errors.Is(err, errGap) {
		return slotLSN, err
	}
	if r.sender.Generation > 0 {
		r.Logger.Warn("resynchronizing the stream", "reason", err)
	}
	if err := r.endGeneration(ctx, conn); err != nil {
		return 0, err
	}
	r.sender.Generation, r.hasBegunGeneration = max(r.sender.Generation+1, r.MinGeneration), true
	return r.beginGeneration(ctx, conn)
}

// loadGeneration sets r.sender.Generation and r.beginRequest. Format version 1 had no record but the name of the slot.
func (r *Reader) loadGeneration(ctx context.Context, conn *pgx.Conn) error {
	var encoded []byte
	layoutID := r.Schema.RangeLayout.ID
	err := conn.QueryRow(ctx, `SELECT begin_request, coalesce(generation,
			(SELECT max(substring(slot_name FROM '^' || $2 || '([0-9]+)$')::bigint) FROM pg_replication_slots), 0)
		FROM (SELECT) AS one_row LEFT JOIN pgrekey.outgoing_generation ON layout_id = $1`, layoutID, formatSlotPrefix(layoutID)).
		Scan(&encoded, &r.sender.Generation)
	if err != nil || encoded == nil {
		return err
	}
	r.beginRequest = &shufflepb.BeginGenerationRequest{}
	return proto.Unmarshal(encoded, r.beginRequest)
}

// storeGeneration never lowers the recorded generation. encodedRequest may be nil.
func (r *Reader) storeGeneration(ctx context.Context, conn *pgx.Conn, generation int64, encodedRequest []byte) error {
	tag, err := conn.Exec(ctx, `INSERT INTO pgrekey.outgoing_generation AS recorded VALUES ($1, $2, $3)
		ON CONFLICT (layout_id) DO UPDATE SET generation = $2, begin_request = $3 WHERE recorded.generation < $2`,
		r.Schema.RangeLayout.ID, generation, encodedRequest)
	if err == nil && encodedRequest != nil && tag.RowsAffected() == 0 {
		return fmt.Errorf("another reader has begun generation %d", generation)
	}
	return err
}

func (r *Reader) endGeneration(ctx context.Context, conn *pgx.Conn) error {
	if err := discardSlots(ctx, conn, r.Schema); err != nil {
		return err
	}
	if err := deleteSpool(ctx, conn); err != nil {
		return err
	}
	// A cut whose barrier the previous generation delivered must not commit while the
	// destinations discard and reload its ranges. After a thaw its close is refused.
	frozenCut, err := fence.FindFrozenCut(ctx, conn)
	if err != nil || frozenCut == nil {
		return err
	}
	return fence.ThawRanges(ctx, conn, frozenCut)
}

func (r *Reader) beginGeneration(ctx context.Context, conn *pgx.Conn) (walpos.LSN, error) {
	r.isBeginningGeneration.Store(true)
	defer r.isBeginningGeneration.Store(false)
	startLSN, err := createSlot(ctx, r.Config, r.getSlotName(), r.IsAttached)
	if err != nil {
		return 0, err
	}
	ownedRanges, err := fence.ReadOwnedRanges(ctx, conn, r.Schema.RangeLayout.ID)
	if err != nil {
		return 0, err
	}
	ownedRanges = ownedRanges.Intersect(r.Schema.RangeLayout.GetAssignedRanges())
	var startID uint64
	if ownedRanges.CountRanges() > 0 {
		if startID, err = r.prepareCopy(ctx, conn, ownedRanges); err != nil {
			return 0, err
		}
	}
	r.beginRequest = &shufflepb.BeginGenerationRequest{
		Start: r.createWatermark(change.Position{LSN: startLSN}), CopiedRanges: ownedRanges,
		StartTransactionId: uint32(startID), //nolint:gosec // A row has only these bits.
	}
	encoded, err := proto.Marshal(r.beginRequest)
	if err != nil {
		return 0, err
	}
	if err := r.storeGeneration(ctx, conn, r.sender.Generation, encoded); err != nil {
		return 0, err
	}
	// The destinations must not record a generation or a position that a failover could lose.
	if _, err := r.Servers.EmitBarrier(ctx); err != nil {
		return 0, err
	}
	failpoint.Reach("snapshot-taken")
	return startLSN, nil
}

// prepareCopy follows the creation of the slot, and returns BeginGenerationRequest.StartTransactionId.
func (r *Reader) prepareCopy(ctx context.Context, conn *pgx.Conn, ranges shardmap.RangeSet) (uint64, error) {
	if r.sender.Generation > 1 {
		if err := r.RecordRecopy(ctx, ranges); err != nil {
			return 0, fmt.Errorf("record the recopy in the map: %w", err)
		}
	}
	// A transaction whose commit record is before the slot's start is not decoded, and is invisible until its backend has ended it.
	startID, err := postgres.WaitForCommits(ctx, conn)
	if err == nil {
		r.keyless, err = r.openKeylessSnapshot(ctx, ranges)
	}
	return startID, err
}
