package twophase

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A router deletes the decisions of its finished transactions in its next one on the same
// coordinator. This file deletes the others: the last ones, and those of crashes and errors.

const (
	defaultDecisionRetention = 30 * time.Second
	maxCollectedCount        = 10000
	waitInterval             = 50 * time.Millisecond
)

// ConfirmationSQL commits only through the quorum. Afterwards every commit that was visible before it is durable.
const ConfirmationSQL = "SELECT pg_catalog.pg_logical_emit_message(true, 'pgrekey_decision', '')"

func (s *shardResolver) collectDecisions(ctx context.Context) {
	retention := cmp.Or(s.DecisionRetention, defaultDecisionRetention)
	var notifierIDs []string
	for timeutil.Sleep(ctx, retention) == nil {
		err := s.runOnPrimary(ctx, s.shard, "", func(ctx context.Context, conn *pgx.Conn) (err error) {
			notifierIDs, err = sendAbandonedNotifications(ctx, conn, notifierIDs)
			return errors.Join(err, s.deleteFinished(ctx, conn, retention))
		})
		if err != nil {
			s.Logger.Debug("cannot delete the decisions of finished transactions", "shard", s.shard, "error", err)
		}
	}
}

// deleteFinished reads the decisions first.
// Their participants had prepared before, so one that no longer lists a transaction has committed it.
func (s *shardResolver) deleteFinished(ctx context.Context, conn *pgx.Conn, minAge time.Duration) error {
	rows, _ := conn.Query(ctx, `SELECT replace(transaction_id::text, '-', ''), participants FROM pgrekey.commit_decision
		WHERE record_time NOT BETWEEN now() - $1::interval AND now() + $1::interval LIMIT $2`, minAge, maxCollectedCount)
	decisions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		ID           string
		Participants []string
	}])
	if err != nil || len(decisions) == 0 {
		return err
	}
	// preparedIDs has nil for a shard that did not answer.
	preparedIDs := map[string]map[string]bool{}
	var finishedIDs []string
	for _, decision := range decisions {
		if !slices.ContainsFunc(decision.Participants, func(shard string) bool {
			if _, wasAsked := preparedIDs[shard]; !wasAsked {
				preparedIDs[shard] = s.listPreparedIDs(ctx, shard)
			}
			return preparedIDs[shard] == nil || preparedIDs[shard][decision.ID]
		}) {
			finishedIDs = append(finishedIDs, decision.ID)
		}
	}
	_, err = conn.Exec(ctx, "DELETE FROM pgrekey.commit_decision WHERE transaction_id = ANY ($1::text[]::uuid[])", finishedIDs)
	return err
}

// listPreparedIDs returns the transactions that shard may not have durably finished, or nil after a failure.
func (s *shardResolver) listPreparedIDs(ctx context.Context, shard string) map[string]bool {
	ids := map[string]bool{}
	if s.View.GetState().WasGroupDeleted(shard) {
		return ids
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := s.runOnPrimary(ctx, shard, "", func(ctx context.Context, conn *pgx.Conn) error {
		transactions, err := listConfirmed(ctx, conn)
		for _, prepared := range transactions {
			ids[prepared.id] = true
		}
		return err
	})
	if err != nil {
		return nil
	}
	return ids
}

// listConfirmed is listPrepared, but no failover can bring back a transaction that it omits.
func listConfirmed(ctx context.Context, conn *pgx.Conn) ([]preparedTransaction, error) {
	transactions, err := listPrepared(ctx, conn)
	if err != nil {
		return nil, err
	}
	return transactions, postgres.ExecuteDurably(conn.PgConn(), func() error {
		_, err := conn.Exec(ctx, ConfirmationSQL)
		return err
	})
}

// ResolutionTimeout exceeds the time that a Resolver needs while the coordinator is available.
const ResolutionTimeout = undecidedTimeout + 2*time.Second

// WaitUntilFinished returns when the transactions that are prepared on conn at the call have ended. It fails after timeout.
func WaitUntilFinished(ctx context.Context, conn *pgx.Conn, timeout time.Duration) error {
	awaited, err := listPrepared(ctx, conn)
	for deadline := time.Now().Add(timeout); err == nil && len(awaited) > 0; {
		if time.Now().After(deadline) {
			return fmt.Errorf("prepared transaction %s is in doubt; it resolves when its coordinator, shard %s, and the agents are running",
				awaited[0].name, awaited[0].coordinator)
		}
		if err := timeutil.Sleep(ctx, waitInterval); err != nil {
			return err
		}
		var current []preparedTransaction
		current, err = listConfirmed(ctx, conn)
		awaited = slices.DeleteFunc(awaited, func(prepared preparedTransaction) bool { return !slices.Contains(current, prepared) })
	}
	return err
}
