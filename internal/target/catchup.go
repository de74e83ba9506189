package target

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const (
	// One transaction drains at most this much of the inbox, so that the tail's commits interleave.
	maxDrainBatchCount = 4096
	maxDrainBytes      = 8 << 20

	foreignKeyRetryInterval = 500 * time.Millisecond
	codeForeignKeyViolation = "23503"
)

// pendingStatement is one row of pgrekey.pending_ddl.
type pendingStatement struct {
	Ordinal int
	IsIndex bool
	SQL     string
}

func (a *Applier) getPendingStatement() (pendingStatement, bool) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	if len(a.pendingDDL) == 0 {
		return pendingStatement{}, false
	}
	return a.pendingDDL[0], true
}

func (a *Applier) listSources(stage shufflepb.StreamState_Stage) []string {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	var sources []string
	for source, s := range a.streams {
		if s.stage == stage {
			sources = append(sources, source)
		}
	}
	return sources
}

// countDrainingChanges returns the number of changes in the inbox whose streams are in the draining stage. The caller holds stateMutex.
func (a *Applier) countDrainingChanges() (changeCount int64) {
	for _, s := range a.streams {
		if s.stage == shufflepb.StreamState_STAGE_DRAINING {
			changeCount += s.inboxChangeCount
		}
	}
	return changeCount
}

// runCatchUpStep runs one bounded step and reports whether another may follow. On
// a new shard the order is: indexes, inbox, other statements, inbox again.
func (a *Applier) runCatchUpStep(ctx context.Context) (hasMoreSteps bool, err error) {
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	sources := a.listSources(shufflepb.StreamState_STAGE_DRAINING)
	statement, isPending := a.getPendingStatement()
	switch {
	case len(sources) == 0, isPending && len(sources) < len(a.Schema.PeerLayout.Shards):
		return false, nil
	case isPending && (statement.IsIndex || a.isDrainedForDDL):
		if err := a.runPendingStatement(ctx, statement); err != nil {
			return false, fmt.Errorf("complete the schema: %w", err)
		}
	default:
		if a.isDrainedForDDL, err = a.drainInbox(ctx, sources, !isPending); err != nil {
			return false, fmt.Errorf("drain the inbox: %w", err)
		}
	}
	return true, nil
}

// runPendingStatement leaves the statement pending if the rows do not satisfy it yet.
func (a *Applier) runPendingStatement(ctx context.Context, statement pendingStatement) error {
	s := a.adminSession
	err := s.runTransaction(ctx, func() error {
		if _, err := s.conn.PgConn().Exec(ctx, statement.SQL).ReadAll(); err != nil {
			return err
		}
		_, err := s.conn.Exec(ctx, "DELETE FROM pgrekey.pending_ddl WHERE ordinal = $1", statement.Ordinal)
		return err
	})
	if isConflict(err) || postgres.GetSQLState(err) == codeForeignKeyViolation {
		if hasParked, parkErr := a.parkBlockingRows(ctx, err); hasParked || parkErr != nil {
			return parkErr
		}
	}
	if err != nil && postgres.GetSQLState(err) != codeForeignKeyViolation {
		return err
	}
	a.stateMutex.Lock()
	if a.ddlError = err; err == nil {
		a.pendingDDL = a.pendingDDL[1:]
	}
	a.stateMutex.Unlock()
	if err != nil {
		// After a resumed copy the rows are consistent only once the log has passed the newest snapshot.
		a.isDrainedForDDL = false
		return timeutil.Sleep(ctx, foreignKeyRetryInterval)
	}
	return nil
}

const drainQuery = `WITH drained AS (
    DELETE FROM pgrekey.inbox WHERE id = ANY (ARRAY(
        SELECT id FROM (
            SELECT id, sum(byte_count) OVER (ORDER BY id) - byte_count AS preceding_bytes
            FROM pgrekey.inbox WHERE source = ANY ($1) ORDER BY id LIMIT $2) AS oldest
        WHERE preceding_bytes < $3))
    RETURNING id, source, changes)
SELECT source, changes FROM drained ORDER BY id`

// drainInbox applies the oldest changes of sources, and reports whether none are left.
// In that case, if canStream is true, the same or the next call starts their streaming stage.
func (a *Applier) drainInbox(ctx context.Context, sources []string, canStream bool) (isEmpty bool, err error) {
	// The tail keeps filling the inbox, except during a transaction that is likely to be the last.
	a.stateMutex.Lock()
	isLast := a.countDrainingChanges() <= a.lastDrainedCount
	a.stateMutex.Unlock()
	if canStream = canStream && isLast; isLast {
		a.writeMutex.Lock()
		defer a.writeMutex.Unlock()
	}
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	const streaming = shufflepb.StreamState_STAGE_STREAMING
	var drainedCounts map[string]int64
	a.isDraining.Store(true)
	err = a.commitChanges(ctx, a.loadSession, func(batch *pgx.Batch, coalescer *change.Coalescer) error {
		drainedCounts = map[string]int64{}
		batch.Queue(drainQuery, sources, maxDrainBatchCount, maxDrainBytes).Query(func(rows pgx.Rows) error { return a.addInboxRows(rows, coalescer, drainedCounts) })
		batch.Queue(`WITH inbox AS (SELECT NOT EXISTS (SELECT FROM pgrekey.inbox WHERE source = ANY ($1)) AS is_empty),
			updated AS (UPDATE pgrekey.stream SET stage = $2 FROM inbox WHERE source = ANY ($1) AND is_empty AND $3)
			SELECT is_empty FROM inbox`, sources, int32(streaming), canStream).QueryRow(func(row pgx.Row) error { return row.Scan(&isEmpty) })
		return nil
	})
	if err != nil {
		return false, err
	}
	a.isDraining.Store(!isEmpty)
	a.lastDrainedCount = 0
	for _, source := range sources {
		a.lastDrainedCount += drainedCounts[source]
		a.updateStream(source, func(s *stream) {
			if s.inboxChangeCount -= drainedCounts[source]; isEmpty && canStream {
				s.stage = streaming
			}
		})
	}
	return isEmpty, nil
}

func (a *Applier) addInboxRows(rows pgx.Rows, coalescer *change.Coalescer, drainedCounts map[string]int64) error {
	for rows.Next() {
		var source string
		var changes [][]byte
		if err := rows.Scan(&source, &changes); err != nil {
			return err
		}
		drainedCounts[source] += int64(len(changes))
		for _, encoded := range changes {
			decoded, err := a.Schema.Decode(encoded)
			if err != nil {
				return err
			}
			coalescer.AddChange(source, decoded)
		}
	}
	return rows.Err()
}
