package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/source"
)

// Session is one shard's part of a verification. It runs in the shard's agent.
type Session struct {
	Schema *change.Schema
	// Tables is shardmap.Map.Tables.
	Tables []catalog.Table
	Config *pgx.ConnConfig
	Reader *source.Reader
	// WaitForBytes blocks until a scan may read byteCount more bytes.
	WaitForBytes func(ctx context.Context, byteCount int64) error

	// TotalBytes and ScannedBytes are sizes on disk, for progress reports.
	TotalBytes, ScannedBytes atomic.Int64

	// pin is nil before STEP_PIN and after STEP_RELEASE.
	pin *source.Pin
	// owner and follower are nil before STEP_PIN.
	owner, follower   *snapshot
	isReferenceLeader bool
}

// RunStep handles one request. Steps must arrive in the order of their values.
func (s *Session) RunStep(ctx context.Context, request *moverpb.VerifyRequest) (*moverpb.VerifyResponse, error) {
	switch step := request.GetStep(); {
	case step == moverpb.VerifyRequest_STEP_PIN && s.follower == nil:
		return s.pinStream(ctx)
	case step == moverpb.VerifyRequest_STEP_HOLD_REFERENCE_WRITES && s.pin != nil:
		return &moverpb.VerifyResponse{}, s.holdLeaderWrites(ctx)
	case step == moverpb.VerifyRequest_STEP_SNAPSHOT && s.pin != nil:
		return &moverpb.VerifyResponse{}, s.takeSecondSnapshot(ctx)
	case step == moverpb.VerifyRequest_STEP_RELEASE && s.pin != nil:
		pin, conn := s.pin, s.follower.conns[0]
		s.pin = nil
		return &moverpb.VerifyResponse{}, errors.Join(pin.Release(), fence.ReleaseReferenceWrites(ctx, conn), fence.ReleaseEvictions(ctx, conn))
	case step == moverpb.VerifyRequest_STEP_SCAN && s.owner != nil && int(request.GetScan().GetTableIndex()) < len(s.Tables):
		return s.scanTable(ctx, request.GetScan())
	}
	return nil, fmt.Errorf("verification step %s is out of order", request.GetStep())
}

// Close releases the pin and the snapshots.
func (s *Session) Close(ctx context.Context) {
	if s.pin != nil {
		_ = s.pin.Release() // The verification has already failed.
	}
	for _, opened := range []*snapshot{s.owner, s.follower} {
		if opened != nil {
			postgres.CloseReaders(ctx, opened.conns...)
		}
	}
}

func (s *Session) pinStream(ctx context.Context) (*moverpb.VerifyResponse, error) {
	conn, err := pgx.ConnectConfig(ctx, postgres.BuildRestrictedConfig(s.Config))
	if err != nil {
		return nil, err
	}
	s.follower = &snapshot{config: s.Config, conns: []*pgx.Conn{conn}}
	names := make([]string, len(s.Tables))
	for tableIndex := range s.Tables {
		names[tableIndex] = s.Tables[tableIndex].FormatName()
	}
	var totalBytes int64
	if err := conn.QueryRow(ctx, "SELECT coalesce(sum(pg_table_size(name::regclass)), 0) FROM unnest($1::text[]) AS name", names).Scan(&totalBytes); err != nil {
		return nil, err
	}
	s.TotalBytes.Store(totalBytes)
	if err := fence.HoldEvictions(ctx, conn); err != nil {
		return nil, err
	}
	if s.pin, err = s.Reader.Pin(ctx); err != nil {
		return nil, err
	}
	s.owner = &snapshot{config: s.Config, conns: []*pgx.Conn{s.pin.Conn}}
	return &moverpb.VerifyResponse{ServerVersion: int32(postgres.GetMajorVersion(conn.PgConn()))}, nil //nolint:gosec // A version is small.
}

// holdLeaderWrites follows the pins of all shards, because their slots wait for open transactions, which may go on to write a reference table.
func (s *Session) holdLeaderWrites(ctx context.Context) (err error) {
	conn := s.follower.conns[0]
	if s.isReferenceLeader, err = fence.IsReferenceLeader(ctx, conn, s.Schema.Shard, s.Schema.OwnLayout, s.Schema.RangeLayout); s.isReferenceLeader {
		err = fence.HoldReferenceWrites(ctx, conn)
	}
	return err
}

// takeSecondSnapshot finds no write to a reference table half committed, because the leader holds them.
func (s *Session) takeSecondSnapshot(ctx context.Context) error {
	conn := s.follower.conns[0]
	if !s.isReferenceLeader {
		if err := fence.HoldReferenceWrites(ctx, conn); err != nil {
			return err
		}
	}
	// The first query of a transaction takes its snapshot.
	_, err := conn.Exec(ctx, postgres.BeginReaderSQL+"; SELECT")
	return err
}

func (s *Session) scanTable(ctx context.Context, scan *moverpb.Scan) (*moverpb.VerifyResponse, error) {
	table, totals := &s.Tables[scan.GetTableIndex()], &checksums{groups: map[string]*moverpb.GroupChecksum{}}
	relations := []string{table.FormatName()}
	for _, moving := range s.Schema.Tables {
		if moving.QuotedName == relations[0] { // A real duplicate is parked, and keeps only its own range from being cut.
			relations = append(relations, moving.FormatParkedName())
		}
	}
	scannedRanges := map[*snapshot]shardmap.RangeSet{}
	if ranges := shardmap.RangeSet(scan.GetOwnerRanges()); !table.IsReference && ranges.CountRanges() > 0 {
		scannedRanges[s.owner] = ranges
	}
	if ranges := shardmap.RangeSet(scan.GetFollowerRanges()); table.IsReference || ranges.CountRanges() > 0 {
		scannedRanges[s.follower] = ranges
	}
	beforeChunk := func(ctx context.Context, byteCount int64) error {
		if scan.GetGrouping() == moverpb.Scan_GROUPING_RANGE && s.ScannedBytes.Add(byteCount/int64(len(scannedRanges))) > s.TotalBytes.Load() {
			s.TotalBytes.Store(s.ScannedBytes.Load()) // The table has grown.
		}
		return s.WaitForBytes(ctx, byteCount)
	}
	for scanned, ranges := range scannedRanges {
		for _, relation := range relations {
			if err := scanned.scanRelation(ctx, relation, formatScanQuery(s.Schema, table, relation, scan, ranges), totals, beforeChunk); err != nil {
				return nil, err
			}
		}
	}
	return &moverpb.VerifyResponse{Groups: slices.Collect(maps.Values(totals.groups))}, nil
}
