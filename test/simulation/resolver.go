package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// abandonmentTimeout is as in lockprobe.IsAbandonedSQL.
const abandonmentTimeout = time.Second

// RunOnPrimary implements twophase.Shards.
func (a *agent) RunOnPrimary(ctx context.Context, shard string, run func(context.Context, twophase.Session) error) error {
	return a.runOnPrimary(ctx, shard, "resolver", func(ctx context.Context, conn *connection) error { return run(ctx, conn) })
}

// FinishPrepared implements twophase.Shards.
func (a *agent) FinishPrepared(ctx context.Context, shard string, prepared twophase.PreparedTransaction, isCommitted bool) error {
	return a.runOnPrimary(ctx, shard, "finish", func(ctx context.Context, conn *connection) error {
		return conn.executeOnServer(ctx, func(primary *server) error { return a.endPreparedTransaction(primary, prepared.ID, isCommitted) })
	})
}

func (c *cluster) endPreparedTransaction(primary *server, id string, isCommitted bool) error {
	rows := primary.getDatabase().prepared
	index := slices.IndexFunc(rows, func(row preparedRow) bool { return row.ID == id })
	if index < 0 {
		return &pgconn.PgError{Code: "42704"}
	}
	return c.commitWrite(primary, primary.acquireLock(&lock{ranges: []int{rows[index].rangeIndex}}), func(changed *database) {
		changed.prepared = slices.Concat(rows[:index], rows[index+1:])
		if isCommitted {
			changed.transferIDs = append(slices.Clip(changed.transferIDs), id)
		}
	})
}

func (s *server) findDecisionLock(id string) *lock {
	for _, held := range s.locks {
		if held.decisionID == id {
			return held
		}
	}
	return nil
}

// The following methods implement twophase.Session.

func (c *connection) ListPrepared(ctx context.Context) ([]twophase.PreparedTransaction, error) {
	return queryServer(ctx, c, func(primary *server) (transactions []twophase.PreparedTransaction, _ error) {
		for _, row := range primary.getDatabase().prepared {
			transactions = append(transactions, row.PreparedTransaction)
		}
		return transactions, nil
	})
}

func (c *connection) ConfirmCommits(ctx context.Context) error {
	return c.executeOnServer(ctx, c.commitNothing)
}

func (c *connection) ReadDecision(ctx context.Context, id string) (*bool, error) {
	return queryServer(ctx, c, func(primary *server) (*bool, error) {
		if primary.findDecisionLock(id) != nil {
			return nil, nil
		}
		defer c.releaseLock(primary, primary.acquireLock(&lock{decisionID: id, isResolver: true}))
		isCommitted := slices.ContainsFunc(primary.getDatabase().decisions, func(row decisionRow) bool { return row.ID == id })
		return &isCommitted, c.commitNothing(primary)
	})
}

func (c *connection) IsCoordinatorOpen(ctx context.Context, id string) (bool, error) {
	return queryServer(ctx, c, func(primary *server) (bool, error) {
		held := primary.findDecisionLock(id)
		return held != nil && !held.isResolver, nil
	})
}

func (c *connection) TerminateCoordinator(ctx context.Context, id string, isOverdue bool) (bool, error) {
	return queryServer(ctx, c, func(primary *server) (bool, error) {
		held := primary.findDecisionLock(id)
		wasFound := held != nil && !held.isResolver && (isOverdue || time.Since(held.idleSince) > abandonmentTimeout)
		if wasFound && !held.isCommitting {
			c.releaseLock(primary, held)
		}
		return wasFound, nil
	})
}

func (c *connection) ListDecisions(ctx context.Context, minAge time.Duration) ([]twophase.Decision, error) {
	return queryServer(ctx, c, func(primary *server) (decisions []twophase.Decision, _ error) {
		for _, row := range primary.getDatabase().decisions {
			if time.Since(row.recordTime) > minAge {
				decisions = append(decisions, row.Decision)
			}
		}
		return decisions, nil
	})
}

func (c *connection) DeleteDecisions(ctx context.Context, ids []string) error {
	return c.executeOnServer(ctx, func(primary *server) error {
		return c.commitChange(primary, func(changed *database) {
			changed.decisions = slices.DeleteFunc(slices.Clone(changed.decisions), func(row decisionRow) bool { return slices.Contains(ids, row.ID) })
		})
	})
}

// SendAbandonedNotifications finds none, because no simulated transaction notifies.
func (*connection) SendAbandonedNotifications(context.Context, []string) ([]string, error) {
	return nil, nil
}
