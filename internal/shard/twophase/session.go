package twophase

import (
	"context"
	"time"
)

// PreparedTransaction is a row of pg_prepared_xacts.
type PreparedTransaction struct {
	Name, ID, Coordinator, Owner string
}

// Decision is a row of pgrekey.commit_decision.
type Decision struct {
	ID           string
	Participants []string
}

// Shards is all I/O of a Resolver.
type Shards interface {
	// RunOnPrimary calls run with a session on the primary of shard. It fails if that primary is deposed meanwhile.
	RunOnPrimary(ctx context.Context, shard string, run func(context.Context, Session) error) error
	// FinishPrepared commits or rolls back prepared on shard.
	FinishPrepared(ctx context.Context, shard string, prepared PreparedTransaction, isCommitted bool) error
}

// Session is the administrator's connection to one primary.
type Session interface {
	ListPrepared(ctx context.Context) ([]PreparedTransaction, error)
	// ConfirmCommits returns when every commit that was visible before the call is durable.
	ConfirmCommits(ctx context.Context) error
	// ReadDecision returns a durable outcome, or nil while the coordinator or another resolver holds the decision's lock.
	ReadDecision(ctx context.Context, id string) (isCommitted *bool, err error)
	// IsCoordinatorOpen reports whether the coordinator's transaction holds that lock.
	IsCoordinatorOpen(ctx context.Context, id string) (bool, error)
	// TerminateCoordinator ends that transaction if isOverdue or its router is silent, unless it has begun to commit.
	// wasFound is true in either case.
	TerminateCoordinator(ctx context.Context, id string, isOverdue bool) (wasFound bool, err error)
	// ListDecisions returns a bounded number of the decisions that are older than minAge.
	ListDecisions(ctx context.Context, minAge time.Duration) ([]Decision, error)
	DeleteDecisions(ctx context.Context, ids []string) error
	// SendAbandonedNotifications sends those of the committed transactions in earlierIDs, and returns the IDs of the others.
	SendAbandonedNotifications(ctx context.Context, earlierIDs []string) ([]string, error)
}
