package verify

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/digest"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The columns of pgrekey.verification that hold the progress of a step.
const (
	scanColumn       = "scan_progress"
	comparisonColumn = "comparison_progress"
)

// Store keeps a shard's digests and progress in its database, so that they survive a failover.
type Store struct {
	postgres.LazyConn
	// commitMutex is held by the call of StoreDigests that commits a digestGroup.
	commitMutex sync.Mutex
	// waitingGroups has, by verification ID, the digests of the next commit.
	waitingGroups map[int64]*digestGroup
	groupMutex    sync.Mutex
}

// digestGroup has the batches that arrive during one commit, and share the next. Store.commitMutex guards isDone and err.
type digestGroup struct {
	batches [][]byte
	isDone  bool
	err     error
}

// comparisonProgress is the result for the identities whose hash is below EndHash.
type comparisonProgress struct {
	EndHash  int64    `json:"end_hash"`
	Findings Findings `json:"findings"`
}

// runTransaction succeeds only if the standbys have the commit, and the shard's verification is the one with id.
func (s *Store) runTransaction(ctx context.Context, id int64, body func(pgx.Tx) error) error {
	return s.Run(ctx, func(conn *pgx.Conn) error {
		return postgres.ExecuteDurably(conn.PgConn(), func() error {
			return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
				if err := body(tx); err != nil {
					return err
				}
				// The message makes a transaction that only reads wait for the standbys too.
				tag, err := tx.Exec(ctx, "SELECT pg_logical_emit_message(true, 'pgrekey', '') FROM pgrekey.verification WHERE id = $1", id)
				if err == nil && tag.RowsAffected() == 0 {
					return fmt.Errorf("verification %d is not the shard's", id)
				}
				return err
			})
		})
	})
}

// BeginRecording runs shardmap.StepRecord. It is idempotent.
func (s *Store) BeginRecording(ctx context.Context, id int64) error {
	return s.runTransaction(ctx, id, func(tx pgx.Tx) error {
		if err := deleteVerification(ctx, tx, id-1); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "INSERT INTO pgrekey.verification (id) VALUES ($1) ON CONFLICT DO NOTHING", id)
		return err
	})
}

// DeleteEnded deletes the verification whose ID is at most lastID, if there is one.
func (s *Store) DeleteEnded(ctx context.Context, lastID int64) error {
	return s.Run(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return deleteVerification(ctx, tx, lastID) })
	})
}

func deleteVerification(ctx context.Context, tx pgx.Tx, lastID int64) error {
	tag, err := tx.Exec(ctx, "DELETE FROM pgrekey.verification WHERE id <= $1", lastID)
	if tag.RowsAffected() > 0 {
		_, err = tx.Exec(ctx, postgres.FormatEmptyTable("pgrekey.digest_batch"))
	}
	return err
}

// StoreDigests adds a batch to the verification with id. Concurrent calls share a commit.
func (s *Store) StoreDigests(ctx context.Context, id int64, batch []byte) error {
	s.groupMutex.Lock()
	if s.waitingGroups == nil {
		s.waitingGroups = map[int64]*digestGroup{}
	}
	group := cmp.Or(s.waitingGroups[id], &digestGroup{})
	group.batches, s.waitingGroups[id] = append(group.batches, batch), group
	s.groupMutex.Unlock()

	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if !group.isDone {
		s.groupMutex.Lock()
		delete(s.waitingGroups, id)
		s.groupMutex.Unlock()
		group.isDone, group.err = true, s.insertBatches(ctx, id, group.batches) // If ctx ends, the other callers repeat their calls.
	}
	return group.err
}

// insertBatches uses one statement for each batch, so the memory of a statement does not grow with their number.
func (s *Store) insertBatches(ctx context.Context, id int64, batches [][]byte) error {
	return s.runTransaction(ctx, id, func(tx pgx.Tx) error {
		for _, batch := range batches {
			parts := digest.NewInitialPartitioner()
			if err := digest.VisitBatch(batch, parts.AddDigest); err != nil {
				return err
			}
			if _, err := tx.Exec(ctx, digest.InsertStatement, parts.ListInsertArguments(id)...); err != nil {
				return err
			}
		}
		return nil
	})
}

// loadProgress decodes column into progress, which NULL leaves unchanged. Only a stored value needs a commit to be durable.
func (s *Store) loadProgress(ctx context.Context, id int64, column string, progress any) error {
	var isNull bool
	err := s.Run(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgrekey.verification WHERE id = $1 AND "+column+" IS NULL)", id).Scan(&isNull)
	})
	if err != nil || isNull {
		return err
	}
	return s.runTransaction(ctx, id, func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, "SELECT coalesce((SELECT "+column+" FROM pgrekey.verification), '{}')").Scan(progress)
	})
}

func (s *Store) saveProgress(ctx context.Context, id int64, column string, progress any) error {
	return s.runTransaction(ctx, id, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE pgrekey.verification SET "+column+" = $1", progress)
		return err
	})
}

// beginComparison ends the recording, and returns what is compared and what is not.
func (s *Store) beginComparison(ctx context.Context, id int64) (comparisonProgress, digest.Plan, error) {
	progress, plan := comparisonProgress{}, digest.Plan{}
	if err := s.loadProgress(ctx, id, comparisonColumn, &progress); err != nil {
		return progress, nil, err
	}
	if progress.Findings == nil {
		progress.Findings = Findings{}
	}
	return progress, plan, s.runTransaction(ctx, id, func(tx pgx.Tx) error {
		rows, _ := tx.Query(ctx, `WITH updated AS (UPDATE pgrekey.verification SET is_recording = false)
			SELECT first_hash, end_hash, sum(length(digests)) FROM pgrekey.digest_batch WHERE first_hash >= $1 GROUP BY 1, 2`, progress.EndHash)
		var interval digest.Interval
		var byteCount int64
		_, err := pgx.ForEachRow(rows, []any{&interval.First, &interval.End, &byteCount}, func() error {
			plan[interval] = byteCount
			return nil
		})
		return err
	})
}

const takeBatchesStatement = `DELETE FROM pgrekey.digest_batch WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM (
        SELECT ctid, sum(length(digests)) OVER (ROWS UNBOUNDED PRECEDING) - length(digests) AS preceding_bytes
        FROM pgrekey.digest_batch WHERE first_hash = $1 AND end_hash = $2 LIMIT 16384) AS batch
    WHERE preceding_bytes < $3))
RETURNING digests`

// partitionBatches does up to maxStepBytes of step, and records that in plan.
func (s *Store) partitionBatches(ctx context.Context, id int64, plan digest.Plan, step digest.Step) error {
	return s.runTransaction(ctx, id, func(tx pgx.Tx) error {
		parts := digest.NewPartitioner(step.Interval, step.PartCount)
		rows, _ := tx.Query(ctx, takeBatchesStatement, step.Interval.First, step.Interval.End, maxStepBytes)
		if err := visitBatches(rows, parts.AddDigest); err != nil {
			return err
		}
		plan.RecordPartitioning(step.Interval, parts)
		_, err := tx.Exec(ctx, digest.InsertStatement, parts.ListInsertArguments(id)...)
		return err
	})
}

// listUnmatched compares the digests in the interval of step.
func listUnmatched(ctx context.Context, session *postgres.LazyConn, step digest.Step) ([]digest.UnmatchedRow, error) {
	comparison := digest.NewComparison(min(step.ByteCount, maxStepBytes))
	err := session.Run(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, "SELECT digests FROM pgrekey.digest_batch WHERE first_hash >= $1 AND first_hash < $2",
			step.Interval.First, step.Interval.End)
		return visitBatches(rows, comparison.AddDigest)
	})
	return comparison.ListUnmatched(), err
}

func visitBatches(rows pgx.Rows, visit func(digest.Digest)) error {
	defer rows.Close()
	for rows.Next() {
		if err := digest.VisitBatch(rows.RawValues()[0], visit); err != nil {
			return err
		}
	}
	return rows.Err()
}
