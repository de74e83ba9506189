package twophase

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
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

const codeInsufficientPrivilege = "42501"

// coordinatorLockSQL is true for the row of pg_locks by which a coordinator holds the lock of decision $1. A resolver's is exclusive.
const coordinatorLockSQL = `locktype = 'advisory' AND mode = 'ShareLock' AND granted
	AND (classid, objid, objsubid) = (1380339279, pgrekey.derive_decision_lock($1)::oid, 2)`

// terminateCoordinatorSQL ends the session that holds the lock of decision $1, unless it has begun to
// commit: a signal would then end its wait for the standbys, and expose a write that a failover can lose.
// Unless $2 is true, it also requires that the session's router is silent.
const terminateCoordinatorSQL = `SELECT CASE WHEN pg_try_advisory_xact_lock(` + postgres.CommitLockClass + `, pid)
		THEN pg_terminate_backend(pid, 1000) END
	FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE ` + coordinatorLockSQL + " AND ($2 OR " + lockprobe.IsAbandonedSQL + ")"

// Resolver finishes the prepared transactions on the primaries of one host, and deletes their obsolete decisions.
// It reads the view only for addresses, so it works while all controllers are down. Several may run on one shard.
type Resolver struct {
	// Host is the shardmap.Host.Name of the agent.
	Host      string
	View      *shardmap.View
	Connector *postgres.Connector
	Logger    *slog.Logger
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

// runOnPrimary calls run with a new connection to the primary of shard, as the administrator unless role is set.
func (r *Resolver) runOnPrimary(ctx context.Context, shard, role string, run func(context.Context, *pgx.Conn) error) error {
	primaries := &shardconn.Primaries{View: r.View, Connector: r.Connector, Role: role}
	return primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error { return run(ctx, conn) })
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

// preparedTransaction is a row of pg_prepared_xacts.
type preparedTransaction struct {
	name, id, coordinator, owner string
}

func listPrepared(ctx context.Context, conn *pgx.Conn) ([]preparedTransaction, error) {
	rows, _ := conn.Query(ctx, "SELECT gid, coalesce(owner, '') FROM pg_prepared_xacts WHERE database = current_database() AND gid ~ $1",
		"^"+namePrefix+"[0-9a-f]{32}:[^:]+:")
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (prepared preparedTransaction, err error) {
		if err = row.Scan(&prepared.name, &prepared.owner); err == nil {
			parts := strings.Split(prepared.name, ":")
			prepared.id, prepared.coordinator = parts[1], parts[2]
		}
		return prepared, err
	})
}

func (s *shardResolver) run(ctx context.Context) {
	defer s.tasks.Wait()
	s.tasks.Go(func() { s.collectDecisions(ctx) })
	for ctx.Err() == nil {
		err := s.runOnPrimary(ctx, s.shard, "", func(ctx context.Context, conn *pgx.Conn) (err error) {
			for err == nil {
				if err = s.scanPrepared(ctx, conn); err == nil {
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
func (s *shardResolver) scanPrepared(ctx context.Context, conn *pgx.Conn) error {
	state := s.View.GetState()
	listCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	transactions, err := listPrepared(listCtx, conn)
	if err != nil {
		return err
	}
	firstSeenTimes, byCoordinator := map[string]time.Time{}, map[string][]preparedTransaction{}
	for _, prepared := range transactions {
		firstSeenTime, wasSeen := s.firstSeenTimes[prepared.name]
		firstSeenTimes[prepared.name] = cmp.Or(firstSeenTime, time.Now())
		if wasSeen || s.scannedState == nil || s.hasNewPrimary(state, prepared.coordinator) {
			byCoordinator[prepared.coordinator] = append(byCoordinator[prepared.coordinator], prepared)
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

func (s *shardResolver) resolveTransactions(ctx context.Context, coordinator string, inDoubt []preparedTransaction,
	firstSeenTimes map[string]time.Time,
) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.runOnPrimary(ctx, coordinator, "", func(ctx context.Context, conn *pgx.Conn) (errs error) {
		for _, prepared := range inDoubt {
			isCommitted, err := obtainDecision(ctx, conn, prepared.id, time.Since(firstSeenTimes[prepared.name]) >= undecidedTimeout)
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
func obtainDecision(ctx context.Context, conn *pgx.Conn, id string, isOverdue bool) (isCommitted *bool, err error) {
	readDecision := func() error { return conn.QueryRow(ctx, "SELECT pgrekey.read_decision($1)", id).Scan(&isCommitted) }
	for {
		if err := postgres.ExecuteDurably(conn.PgConn(), readDecision); err != nil || isCommitted != nil {
			return isCommitted, err
		}
		var isOpen bool
		if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE "+coordinatorLockSQL+")", id).Scan(&isOpen); err != nil {
			return nil, err
		} else if isOpen {
			break
		}
		if err := timeutil.Sleep(ctx, decisionRetryDelay); err != nil {
			return nil, err
		}
	}
	tag, err := conn.Exec(ctx, terminateCoordinatorSQL, id, isOverdue)
	if err == nil && tag.RowsAffected() > 0 {
		err = postgres.ExecuteDurably(conn.PgConn(), readDecision)
	}
	return isCommitted, err
}

// IsFinishedError reports whether an error of COMMIT PREPARED or ROLLBACK PREPARED with code means that another session has run it.
func IsFinishedError(code string) bool { return code == "42704" }

// finishPrepared needs a superuser or the transaction's owner. On an attached shard it logs in as a role that can become the owner.
func (s *shardResolver) finishPrepared(ctx context.Context, prepared preparedTransaction, isCommitted bool) error {
	command := "ROLLBACK PREPARED "
	if isCommitted {
		command = "COMMIT PREPARED "
	}
	finish := func(ctx context.Context, conn *pgx.Conn) error {
		if conn.PgConn().ParameterStatus("is_superuser") != "on" {
			if _, err := conn.Exec(ctx, "SET ROLE "+sqltext.QuoteIdentifier(prepared.owner)); err != nil {
				return err
			}
		}
		return executeWithoutCancelRequest(ctx, conn, command+sqltext.QuoteLiteral(prepared.name))
	}
	err := s.runOnPrimary(ctx, s.shard, "", finish)
	for _, role := range s.View.GetState().Map.Roles {
		if postgres.GetSQLState(err) == codeInsufficientPrivilege {
			err = s.runOnPrimary(ctx, s.shard, role.Name, finish)
		}
	}
	if IsFinishedError(postgres.GetSQLState(err)) {
		return nil
	} else if err == nil {
		s.Logger.Info("resolved a prepared transaction", "shard", s.shard, "name", prepared.name, "is_committed", isCommitted)
	}
	return err
}

// executeWithoutCancelRequest only closes the socket when ctx ends. The cancel request that pgx would
// send ends a wait for the standbys, which exposes a commit that they lack.
func executeWithoutCancelRequest(ctx context.Context, conn *pgx.Conn, sql string) error {
	hijacked, err := conn.PgConn().Hijack()
	if err != nil {
		return err
	}
	defer hijacked.Conn.Close()
	defer context.AfterFunc(ctx, func() { _ = hijacked.Conn.Close() })()
	hijacked.Frontend.Send(&pgproto3.Query{String: sql})
	for err = hijacked.Frontend.Flush(); err == nil; {
		var message pgproto3.BackendMessage
		switch message, err = hijacked.Frontend.Receive(); typed := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(typed)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
	return err
}
