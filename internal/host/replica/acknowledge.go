package replica

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// While all commits wait for one standby, the primary writes no WAL, so nothing prompts that standby to continue.

const (
	// acknowledgementTimeout is wal_receiver_status_interval, after which a standby reports its position unprompted.
	acknowledgementTimeout = time.Second
	// flushWALSQL flushes the primary's WAL with a commit that waits for no standby.
	flushWALSQL = "SET LOCAL synchronous_commit = local; SELECT pg_logical_emit_message(true, 'pgrekey_padding', '')"
	// isStreamingQuery reports whether the primary has sent the standby named $1 all its WAL at least once.
	isStreamingQuery = "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = $1 AND state = 'streaming')"
)

// flushPrimaryWAL appends a record to the WAL of primary, and flushes it.
func flushPrimaryWAL(ctx context.Context, primary *pgx.Conn) error {
	return primary.PgConn().Exec(ctx, flushWALSQL).Close()
}

// requestAcknowledgement makes the standby named standbyName report its position to the primary of primaryConfig.
// A walsender releases commits only for a report that arrives in the state "streaming". A standby that
// already had all WAL when it connected, as after a rewind, sends its only report before that state.
func requestAcknowledgement(ctx context.Context, primaryConfig *pgx.ConnConfig, standbyName string) error {
	ctx, cancel := context.WithTimeout(ctx, acknowledgementTimeout)
	defer cancel()
	primary, err := pgx.ConnectConfig(ctx, primaryConfig)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	if err := waitUntilTrue(ctx, primary, isStreamingQuery, standbyName); err != nil {
		return err
	}
	return flushPrimaryWAL(ctx, primary)
}
