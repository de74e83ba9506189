package twophase

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// None of these durations affects safety.
const (
	// scanInterval is also how long a prepared transaction is left to the process that prepared it.
	scanInterval = 400 * time.Millisecond
	// undecidedTimeout is how long a coordinator may stay undecided before it is terminated, although its router is running.
	undecidedTimeout = 3 * time.Second
	// requestTimeout bounds the work on one other shard, and one query of the resolver's own.
	requestTimeout = 5 * time.Second
	// decisionRetryDelay precedes another read of a decision that the resolver of another participant has locked.
	decisionRetryDelay = 10 * time.Millisecond
)

// Resolver finishes the prepared transactions on the primaries of one host, and deletes their obsolete decisions.
// It reads the view only for addresses, so it works while all controllers are down. Several may run on one shard.
type Resolver struct {
	// Host is the shardmap.Host.Name of the agent.
	Host   string
	View   *shardmap.View
	Shards Shards
	Logger *slog.Logger
	// DecisionRetention is the age from which a decision that no router has deleted is checked. Zero means 30 s.
	DecisionRetention time.Duration
	// ScanInterval is the longest time between two scans of a primary. Zero means scanInterval.
	ScanInterval time.Duration
}

// Run returns when ctx has ended and every worker has stopped.
func (r *Resolver) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	startedTerms := map[string]int64{}
	for ctx.Err() == nil {
		state, replaced := r.View.WatchState()
		maps.DeleteFunc(startedTerms, func(shard string, _ int64) bool { return state.Groups[shard] == nil })
		for shard, group := range state.Groups {
			if term, isStarted := startedTerms[shard]; isStarted && term == group.Term || state.Map == nil ||
				!group.HasPrimary() || group.GetAgentHost() != r.Host {
				continue
			}
			startedTerms[shard] = group.Term
			workerCtx, cancel := r.View.BindToPrimary(ctx, group)
			workers.Go(func() {
				defer cancel()
				(&shardResolver{Resolver: r, shard: shard}).run(workerCtx)
			})
		}
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

// shardResolver is the work on one primary in one term.
type shardResolver struct {
	*Resolver
	shard string
	// firstSeenTimes has the names of the prepared transactions of the last scan.
	firstSeenTimes map[string]time.Time
	// scannedState is the view's state at the start of the last scan, or nil.
	scannedState *shardmap.State
	// busyCoordinators has each coordinatorTerm that a goroutine is asking, so that a silent one delays no other.
	busyCoordinators sync.Map
	tasks            sync.WaitGroup
}

// coordinatorTerm identifies one primary of a coordinating shard.
type coordinatorTerm struct {
	shard string
	term  int64
}

func (s *shardResolver) run(ctx context.Context) {
	defer s.tasks.Wait()
	s.tasks.Go(func() { s.collectDecisions(ctx) })
	for ctx.Err() == nil {
		err := s.Shards.RunOnPrimary(ctx, s.shard, func(ctx context.Context, session Session) (err error) {
			for err == nil {
				if err = s.scanPrepared(ctx, session); err == nil {
					err = s.waitForNextScan(ctx)
				}
			}
			return err
		})
		s.Logger.Debug("cannot list the prepared transactions", "shard", s.shard, "error", err)
		_ = timeutil.Sleep(ctx, scanInterval)
	}
}

// waitForNextScan returns early when any shard has a new primary, because the transactions that it coordinated block writes.
func (s *shardResolver) waitForNextScan(ctx context.Context) error {
	s.View.WaitWithTimeout(ctx, cmp.Or(s.ScanInterval, scanInterval), func(state *shardmap.State) bool {
		for shard := range state.Groups {
			if s.hasNewPrimary(state, shard) {
				return true
			}
		}
		return false
	})
	return ctx.Err()
}

// hasNewPrimary reports whether shard has a primary in state that it did not have in scannedState, which must not be nil.
func (s *shardResolver) hasNewPrimary(state *shardmap.State, shard string) bool {
	group, scanned := state.Groups[shard], s.scannedState.Groups[shard]
	return group != nil && group.HasPrimary() && scanned != nil && (!scanned.HasPrimary() || scanned.Term != group.Term)
}

// scanPrepared starts to resolve the transactions that the previous scan found too. After a failover of the
// participant or of the coordinator it does not wait for a second scan, because the router has lost that connection.
func (s *shardResolver) scanPrepared(ctx context.Context, session Session) error {
	state := s.View.GetState()
	listCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	transactions, err := session.ListPrepared(listCtx)
	if err != nil {
		return err
	}
	firstSeenTimes, byCoordinator := map[string]time.Time{}, map[string][]PreparedTransaction{}
	for _, prepared := range transactions {
		firstSeenTime, wasSeen := s.firstSeenTimes[prepared.Name]
		firstSeenTimes[prepared.Name] = cmp.Or(firstSeenTime, time.Now())
		if wasSeen || s.scannedState == nil || s.hasNewPrimary(state, prepared.Coordinator) {
			byCoordinator[prepared.Coordinator] = append(byCoordinator[prepared.Coordinator], prepared)
		}
	}
	s.firstSeenTimes, s.scannedState = firstSeenTimes, state
	for coordinator, inDoubt := range byCoordinator {
		key := coordinatorTerm{shard: coordinator}
		if group := state.Groups[coordinator]; group != nil && group.HasPrimary() {
			key.term = group.Term
		}
		if _, isBusy := s.busyCoordinators.LoadOrStore(key, true); isBusy {
			continue
		}
		s.tasks.Go(func() {
			defer s.busyCoordinators.Delete(key)
			if err := s.resolveTransactions(ctx, coordinator, inDoubt, firstSeenTimes); err != nil && ctx.Err() == nil {
				s.Logger.Warn("cannot resolve prepared transactions; retrying", "shard", s.shard, "coordinator", coordinator, "error", err)
			}
		})
	}
	return nil
}

func (s *shardResolver) resolveTransactions(ctx context.Context, coordinator string, inDoubt []PreparedTransaction,
	firstSeenTimes map[string]time.Time,
) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.Shards.RunOnPrimary(ctx, coordinator, func(ctx context.Context, session Session) (errs error) {
		for _, prepared := range inDoubt {
			isCommitted, err := obtainDecision(ctx, session, prepared.ID, time.Since(firstSeenTimes[prepared.Name]) >= undecidedTimeout)
			if err == nil && isCommitted != nil {
				failpoint.Reach("twophase-resolving")
				err = s.finishPrepared(ctx, prepared, *isCommitted)
			}
			errs = errors.Join(errs, err)
		}
		return errs
	})
}

// obtainDecision returns nil while the coordinator's transaction stays open. It ends one that isOverdue or whose router is silent.
func obtainDecision(ctx context.Context, session Session, id string, isOverdue bool) (isCommitted *bool, err error) {
	for {
		if isCommitted, err := session.ReadDecision(ctx, id); err != nil || isCommitted != nil {
			return isCommitted, err
		}
		if isOpen, err := session.IsCoordinatorOpen(ctx, id); err != nil {
			return nil, err
		} else if isOpen {
			break
		}
		if err := timeutil.Sleep(ctx, decisionRetryDelay); err != nil {
			return nil, err
		}
	}
	if wasFound, err := session.TerminateCoordinator(ctx, id, isOverdue); err != nil || !wasFound {
		return nil, err
	}
	return session.ReadDecision(ctx, id)
}

func (s *shardResolver) finishPrepared(ctx context.Context, prepared PreparedTransaction, isCommitted bool) error {
	err := s.Shards.FinishPrepared(ctx, s.shard, prepared, isCommitted)
	if IsFinishedError(postgres.GetSQLState(err)) {
		return nil
	} else if err == nil {
		s.Logger.Info("resolved a prepared transaction", "shard", s.shard, "name", prepared.Name, "is_committed", isCommitted)
	}
	return err
}
