package fence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A hold is an idle transaction on the leader that has the lock of the writes to reference tables.
// The server's two timeouts bound their delay to 1.7 s, also if the holder is paused or partitioned.
const (
	lockReferenceWritesSQL = "SET LOCAL lock_timeout = '500ms'; SELECT pg_catalog.pg_advisory_xact_lock(1380339267, -7)"
	holdReferenceWritesSQL = "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1200ms'; " + lockReferenceWritesSQL

	// referenceHoldRetryDelay lets the queued writes pass between two attempts.
	referenceHoldRetryDelay = 500 * time.Millisecond
	// referenceHoldRetryTimeout is the time after which no attempt begins.
	referenceHoldRetryTimeout = 10 * time.Second
)

var errReferenceHoldExpired = errors.New("the hold of the writes to reference tables has expired")

// HoldReferenceWrites waits for the open and prepared writes to reference tables on leader, and delays later ones
// until ReleaseReferenceWrites or the server's timeout, which closes leader. Any statement on leader restarts that timeout.
func HoldReferenceWrites(ctx context.Context, leader *pgx.Conn) error {
	_, err := leader.Exec(ctx, holdReferenceWritesSQL)
	return err
}

// ReleaseReferenceWrites ends HoldReferenceWrites with lastSQL, which may be empty. Its success proves that the hold has lasted.
func ReleaseReferenceWrites(ctx context.Context, leader *pgx.Conn, lastSQL string) error {
	err := postgres.ExecuteDurably(leader.PgConn(), func() error { return leader.PgConn().Exec(ctx, lastSQL+"; COMMIT").Close() })
	if err != nil && leader.IsClosed() {
		return fmt.Errorf("%w: %w", errReferenceHoldExpired, err)
	}
	return err
}

// WaitForReferenceWrites returns when the shard of conn, which is not the leader, has ended every write that precedes the leader's hold.
func WaitForReferenceWrites(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, lockReferenceWritesSQL)
	return err
}

// RunBetweenReferenceWrites calls run under a hold on a new connection like leader, until a hold outlasts it and no lock wait times out.
// lastSQL is that of ReleaseReferenceWrites.
func RunBetweenReferenceWrites(ctx context.Context, leader *pgx.Conn, lastSQL string, run func() error) error {
	for deadline := time.Now().Add(referenceHoldRetryTimeout); ; {
		err := runUnderReferenceHold(ctx, leader.Config(), lastSQL, run)
		isRetryable := postgres.IsLockTimeout(err) || errors.Is(err, errReferenceHoldExpired)
		if !isRetryable {
			return err
		}
		if time.Now().After(deadline) || timeutil.Sleep(ctx, referenceHoldRetryDelay) != nil {
			return fmt.Errorf("hold the writes to reference tables: %w", err)
		}
	}
}

func runUnderReferenceHold(ctx context.Context, config *pgx.ConnConfig, lastSQL string, run func() error) error {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := HoldReferenceWrites(ctx, conn); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	return ReleaseReferenceWrites(ctx, conn, lastSQL)
}
