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
)

// A router deletes the decisions of its finished transactions in its next one on the same
// coordinator. This file deletes the others: the last ones, and those of crashes and errors.

const (
	defaultDecisionRetention = 30 * time.Second
	waitInterval             = 50 * time.Millisecond
)

func (s *shardResolver) collectDecisions(ctx context.Context) {
	retention := cmp.Or(s.DecisionRetention, defaultDecisionRetention)
	var notifierIDs []string
	for timeutil.Sleep(ctx, retention) == nil {
		err := s.Shards.RunOnPrimary(ctx, s.shard, func(ctx context.Context, session Session) (err error) {
			notifierIDs, err = session.SendAbandonedNotifications(ctx, notifierIDs)
			return errors.Join(err, s.deleteFinished(ctx, session, retention))
		})
		if err != nil {
			s.Logger.Debug("cannot delete the decisions of finished transactions", "shard", s.shard, "error", err)
		}
	}
}

// deleteFinished reads the decisions first.
// Their participants had prepared before, so one that no longer lists a transaction has committed it.
func (s *shardResolver) deleteFinished(ctx context.Context, session Session, minAge time.Duration) error {
	decisions, err := session.ListDecisions(ctx, minAge)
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
	return session.DeleteDecisions(ctx, finishedIDs)
}

// listPreparedIDs returns the transactions that shard may not have durably finished, or nil after a failure.
func (s *shardResolver) listPreparedIDs(ctx context.Context, shard string) map[string]bool {
	ids := map[string]bool{}
	if s.View.GetState().WasGroupDeleted(shard) {
		return ids
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := s.Shards.RunOnPrimary(ctx, shard, func(ctx context.Context, session Session) error {
		transactions, err := listConfirmed(ctx, session)
		for _, prepared := range transactions {
			ids[prepared.ID] = true
		}
		return err
	})
	if err != nil {
		return nil
	}
	return ids
}

// listConfirmed is Session.ListPrepared, but no failover can bring back a transaction that it omits.
func listConfirmed(ctx context.Context, session Session) ([]PreparedTransaction, error) {
	transactions, err := session.ListPrepared(ctx)
	if err != nil {
		return nil, err
	}
	return transactions, session.ConfirmCommits(ctx)
}

// ResolutionTimeout exceeds the time that a Resolver needs while the coordinator is available.
const ResolutionTimeout = undecidedTimeout + 2*time.Second

// WaitUntilFinished returns when the transactions that are prepared on conn at the call have ended. It fails after timeout.
func WaitUntilFinished(ctx context.Context, conn *pgx.Conn, timeout time.Duration) error {
	session := postgresSession{conn}
	awaited, err := session.ListPrepared(ctx)
	for deadline := time.Now().Add(timeout); err == nil && len(awaited) > 0; {
		if time.Now().After(deadline) {
			return fmt.Errorf("prepared transaction %s is in doubt; it resolves when its coordinator, shard %s, and the agents are running",
				awaited[0].Name, awaited[0].Coordinator)
		}
		if err := timeutil.Sleep(ctx, waitInterval); err != nil {
			return err
		}
		var current []PreparedTransaction
		current, err = listConfirmed(ctx, session)
		awaited = slices.DeleteFunc(awaited, func(prepared PreparedTransaction) bool { return !slices.Contains(current, prepared) })
	}
	return err
}
