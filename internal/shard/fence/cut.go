package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The version of a range is stepCount * epoch + step, as in model/cutover.pml.
// Each function in this file uses autocommit statements, so a paused caller
// holds no lock, and it succeeds only if the standbys have its commit.
const (
	stepFreeze  = 0
	stepClose   = 1
	stepServe   = 2 // Opens the follower of a committed cut, or thaws the owner of an aborted one.
	stepInstall = 3
	stepCount   = 4
)

const codeQueryCanceled = "57014"

// maxFreezeLockCount limits the ranges that one transaction freezes, because each takes an entry in the server's lock table.
const maxFreezeLockCount = 1024

var (
	// ErrRefused means that a range has a later version: the cut was aborted or the shard thawed itself.
	ErrRefused = errors.New("the fence has a later version than the cut")
	// ErrBlocked means that a freeze timed out behind an open transaction.
	ErrBlocked = errors.New("an open transaction holds a range of the cut")
)

func computeVersion(epoch int64, step int64) int64 { return stepCount*epoch + step }

// FreezeRanges waits up to timeout for the in-flight writers of the cut's ranges, then
// refuses further writes. All writes to those ranges committed before the returned barrier.
func FreezeRanges(ctx context.Context, conn *pgx.Conn, cut *shardmap.Cut, timeout time.Duration) (barrier walpos.LSN, err error) {
	deadline, ranges := time.Now().Add(timeout), cut.Ranges
	if len(ranges) > maxFreezeLockCount { // The shard refuses a statement that has none of its ranges.
		err = conn.QueryRow(ctx, "SELECT array_agg(range_index) FROM pgrekey.range_state JOIN unnest($1::integer[]) AS cut (range_index) "+
			"USING (range_index)", cut.Ranges).Scan(&ranges)
		if err != nil || len(ranges) == 0 {
			return 0, cmp.Or(err, ErrRefused)
		}
	}
	for chunk := range slices.Chunk(ranges, maxFreezeLockCount) {
		barrier, err = executeStep(ctx, conn, fmt.Sprintf("SET LOCAL statement_timeout = %d; SELECT * FROM pgrekey.freeze_ranges(%s, %d)",
			max(time.Until(deadline).Milliseconds(), 1), formatRangeArray(chunk), computeVersion(cut.ID, stepFreeze)))
		if postgres.GetSQLState(err) == codeQueryCanceled {
			return 0, ErrBlocked
		} else if err != nil {
			return 0, err
		}
	}
	return barrier, nil
}

// HasWriters reports whether a transaction, which can be prepared, holds the lock of one of ranges or of the whole shard.
func HasWriters(ctx context.Context, conn *pgx.Conn, ranges []int) (hasWriters bool, err error) {
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_locks JOIN pg_database ON pg_database.oid = database
		WHERE locktype = 'advisory' AND datname = current_database() AND classid = 1380339267 AND objsubid = 2
			AND objid::integer IN (SELECT unnest(-1 || $1::integer[])))`, ranges).Scan(&hasWriters)
	return hasWriters, err
}

// CloseRanges refuses reads of the cut's ranges, which the same cut must have frozen.
func CloseRanges(ctx context.Context, conn *pgx.Conn, cut *shardmap.Cut) error {
	_, err := executeStep(ctx, conn, fmt.Sprintf("SELECT * FROM pgrekey.set_mode(%s, 'closed', %d, %d, NULL)",
		formatRangeArray(cut.Ranges), computeVersion(cut.ID, stepClose), computeVersion(cut.ID, stepFreeze)))
	return err
}

// ApplyDecision makes the shard serve the ranges of a decided cut. Call it on the
// followers of a committed cut and on the owners of an aborted one. It is idempotent
// and has no effect after a later cut of the same ranges.
func ApplyDecision(ctx context.Context, conn *pgx.Conn, cut *shardmap.Cut) error {
	ownerEpoch := "NULL"
	switch cut.Decision {
	case shardmap.DecisionPending:
		return fmt.Errorf("cut %d is not decided", cut.ID)
	case shardmap.DecisionCommitted:
		ownerEpoch = strconv.FormatInt(cut.DecisionEpoch, 10)
	case shardmap.DecisionAborted:
	}
	_, err := executeStep(ctx, conn, fmt.Sprintf("SELECT * FROM pgrekey.set_mode(%s, 'serving', %d, NULL, %s)",
		formatRangeArray(cut.Ranges), computeVersion(cut.ID, stepServe), ownerEpoch))
	if errors.Is(err, ErrRefused) {
		return nil
	}
	return err
}

// FindFrozenCut returns the cut that has ranges frozen but not yet closed, with only ID and Ranges set, or nil.
func FindFrozenCut(ctx context.Context, conn *pgx.Conn) (*shardmap.Cut, error) {
	cut := &shardmap.Cut{}
	err := conn.QueryRow(ctx, "SELECT version / $1, array_agg(range_index) FROM pgrekey.range_state WHERE mode = 'frozen' GROUP BY version",
		stepCount).Scan(&cut.ID, &cut.Ranges)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return cut, err
}

// ThawRanges makes the ranges that cut has frozen but not yet closed serve again. It
// needs no decision: the cut's Close is then refused, so the cut cannot commit.
func ThawRanges(ctx context.Context, conn *pgx.Conn, cut *shardmap.Cut) error {
	_, err := executeStep(ctx, conn, fmt.Sprintf("SELECT * FROM pgrekey.set_mode(%s, 'serving', %d, %d, NULL)",
		formatRangeArray(cut.Ranges), computeVersion(cut.ID, stepServe), computeVersion(cut.ID, stepFreeze)))
	if errors.Is(err, ErrRefused) {
		return nil
	}
	return err
}

// EmitBarrier commits a message to the log and returns its position. When it
// returns, the standbys have every commit that was visible before the call.
func EmitBarrier(ctx context.Context, conn *pgx.Conn) (walpos.LSN, error) {
	return executeStep(ctx, conn, "SELECT true, pg_logical_emit_message(true, 'pgrekey', 'barrier')")
}

// PrecompileSetMode is EmitBarrier for a follower of the next cut. It runs the function of ApplyDecision on no
// range, so that the backend does not compile it and load its catalog entries while writes are held.
func PrecompileSetMode(ctx context.Context, conn *pgx.Conn) (walpos.LSN, error) {
	return executeStep(ctx, conn, "SELECT true, barrier FROM pgrekey.set_mode('{}', 'serving', 0, NULL, NULL)")
}

// ReadOwnedRanges returns the ranges that are serving or frozen in the snapshot of conn.
func ReadOwnedRanges(ctx context.Context, conn *pgx.Conn, rangeLayoutID int) (shardmap.RangeSet, error) {
	var ranges pgtype.Bits
	err := conn.QueryRow(ctx, "SELECT readable FROM pgrekey.shard_state WHERE range_layout_id = $1", rangeLayoutID).Scan(&ranges)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("the fence has no ranges of layout %d", rangeLayoutID)
	}
	return ranges.Bytes, err
}

// executeStep runs statements, whose last result is one row of (is_accepted, barrier).
func executeStep(ctx context.Context, conn *pgx.Conn, statements string) (walpos.LSN, error) {
	var row [][]byte
	err := postgres.ExecuteDurably(conn.PgConn(), func() error {
		results, err := conn.PgConn().Exec(ctx, statements).ReadAll()
		if err == nil {
			row = results[len(results)-1].Rows[0]
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	if string(row[0]) != "t" {
		return 0, ErrRefused
	}
	return walpos.ParseLSN(string(row[1]))
}

func formatRangeArray(ranges []int) string {
	elements := make([]string, len(ranges))
	for index, rangeIndex := range ranges {
		elements[index] = strconv.Itoa(rangeIndex)
	}
	return "'{" + strings.Join(elements, ",") + "}'"
}
