package verify

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/change"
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

	// TotalBytes and ScannedBytes are sizes on disk, for progress reports.
	TotalBytes, ScannedBytes atomic.Int64

	// pin is nil before STEP_PIN and after STEP_RELEASE.
	pin                     *source.Pin
	ownerConn, followerConn *pgx.Conn
	tableBytes              []int64
}

// RunStep handles one request. Steps must arrive in the order of their values.
func (s *Session) RunStep(ctx context.Context, request *moverpb.VerifyRequest) (*moverpb.VerifyResponse, error) {
	switch step := request.GetStep(); {
	case step == moverpb.VerifyRequest_STEP_PIN && s.followerConn == nil:
		return s.pinStream(ctx)
	case step == moverpb.VerifyRequest_STEP_SNAPSHOT && s.pin != nil:
		// The first query of a transaction takes its snapshot.
		_, err := s.followerConn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT")
		return &moverpb.VerifyResponse{}, err
	case step == moverpb.VerifyRequest_STEP_RELEASE && s.pin != nil:
		pin := s.pin
		s.pin = nil
		return &moverpb.VerifyResponse{}, pin.Release()
	case step == moverpb.VerifyRequest_STEP_SCAN && s.ownerConn != nil && int(request.GetScan().GetTableIndex()) < len(s.Tables):
		return s.scanTable(ctx, request.GetScan())
	}
	return nil, fmt.Errorf("verification step %s is out of order", request.GetStep())
}

// Close releases the pin and the snapshots.
func (s *Session) Close(ctx context.Context) {
	if s.pin != nil {
		_ = s.pin.Release() // The verification has already failed.
	}
	for _, conn := range []*pgx.Conn{s.ownerConn, s.followerConn} {
		if conn != nil {
			_ = conn.Close(ctx) // A read-only transaction has nothing to lose.
		}
	}
}

func (s *Session) pinStream(ctx context.Context) (_ *moverpb.VerifyResponse, err error) {
	if s.followerConn, err = pgx.ConnectConfig(ctx, s.Config); err != nil {
		return nil, err
	}
	s.tableBytes = make([]int64, len(s.Tables))
	for tableIndex := range s.Tables {
		if err := s.followerConn.QueryRow(ctx, "SELECT pg_table_size($1::text::regclass)", s.Tables[tableIndex].FormatName()).Scan(&s.tableBytes[tableIndex]); err != nil {
			return nil, err
		}
		s.TotalBytes.Add(s.tableBytes[tableIndex])
	}
	if s.pin, err = s.Reader.Pin(ctx); err != nil {
		return nil, err
	}
	s.ownerConn = s.pin.Conn
	return &moverpb.VerifyResponse{ServerVersion: int32(postgres.GetMajorVersion(s.ownerConn.PgConn()))}, nil //nolint:gosec // A version is small.
}

func (s *Session) scanTable(ctx context.Context, scan *moverpb.Scan) (*moverpb.VerifyResponse, error) {
	table, response := &s.Tables[scan.GetTableIndex()], &moverpb.VerifyResponse{}
	scanSnapshot := func(conn *pgx.Conn, ranges shardmap.RangeSet) error {
		rows, _ := conn.Query(ctx, formatScanQuery(s.Schema, table, scan, ranges), pgx.QueryExecModeExec)
		var key, checksum string
		var rowCount int64
		_, err := pgx.ForEachRow(rows, []any{&key, &rowCount, &checksum}, func() error {
			value, err := strconv.ParseUint(checksum, 10, 64)
			response.Groups = append(response.Groups, &moverpb.GroupChecksum{Key: key, RowCount: rowCount, Checksum: value})
			return err
		})
		return err
	}
	var ownerErr, followerErr error
	if ranges := shardmap.RangeSet(scan.GetOwnerRanges()); table.IsReference || ranges.CountRanges() > 0 {
		ownerErr = scanSnapshot(s.ownerConn, ranges)
	}
	if ranges := shardmap.RangeSet(scan.GetFollowerRanges()); !table.IsReference && ranges.CountRanges() > 0 {
		followerErr = scanSnapshot(s.followerConn, ranges)
	}
	if scan.GetGrouping() == moverpb.Scan_GROUPING_RANGE {
		s.ScannedBytes.Add(s.tableBytes[scan.GetTableIndex()])
	}
	return response, errors.Join(ownerErr, followerErr)
}
