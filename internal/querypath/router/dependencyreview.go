package router

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// A transaction in doubt must not stop the sessions that got nothing from it. So the wait of dependency.go is short, and the router then
// asks the transaction's other shards. It has released no lock on one where it has not committed, and none at all before its coordinator.

const (
	// dependencyQueryTimeout bounds those queries, which run in parallel.
	dependencyQueryTimeout = 250 * time.Millisecond
	// clockRateDivisor gives the part of a duration by which two clocks can differ.
	clockRateDivisor = 20
)

// narrowDependencies follows a failed attempt. After a wait that has timed out, the next one is only for those of
// the same transactions that can have released a lock to the session, so that later ones cannot starve the statement.
func (c *shardConnector) narrowDependencies(e *execution) {
	d := &c.request.dependencies
	waitTime := d.firstWaitTime
	d.firstWaitTime = time.Time{}
	for _, p := range e.participants {
		if waitTime.IsZero() || p.serverError == nil || p.serverError.TableName != twophase.DependencyErrorTable {
			continue
		}
		review := dependencyReview{dependencies: twophase.ParseDependencies(p.serverError.Detail), waitTime: waitTime, transferEpoch: c.getTransferEpoch()}
		d.listUncoveredLocks(p.shard, func(lock shardLock) { review.locks = append(review.locks, lock) })
		review.uncommittedNames = fanout.CollectResults(review.listShards(), func(shard string) ([]string, error) {
			return c.listUncommittedParts(shard, review.dependencies)
		})
		names := review.listPossibleDependencies()
		if len(names) == 0 {
			d.recordWait(p.shard)
			continue
		} else if d.awaitedNames == nil {
			d.awaitedNames = map[string][]string{}
		}
		d.awaitedNames[p.shard] = names
	}
}

// listUncommittedParts returns the names of those of dependencies that have not committed on shard.
func (c *shardConnector) listUncommittedParts(shard string, dependencies []twophase.Dependency) ([]string, error) {
	ctx, cancel := context.WithTimeout(c.request.ctx, dependencyQueryTimeout)
	defer cancel()
	connection, err := c.router.pool.Acquire(ctx, pool.Request{
		Shard: shard, User: c.user, SettingsSQL: c.transaction.Initial.SettingsSQL, IsHolder: true,
	})
	if err != nil {
		return nil, err
	}
	defer connection.Release()
	isInterrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		connection.Interrupt()
		close(isInterrupted)
	})
	values, err := connection.Query(twophase.FormatUncommittedParts(shard, dependencies))
	if !stop() {
		<-isInterrupted // The pool must not hand the connection on before that.
	}
	if err != nil {
		return nil, err
	}
	return strings.Fields(values[0]), connection.ConfirmLease(ctx)
}

// dependencyReview decides which of the prepared parts on one shard a session must still wait for. It does no I/O.
type dependencyReview struct {
	dependencies []twophase.Dependency
	locks        []shardLock
	// waitTime precedes the wait that has reported dependencies.
	waitTime      time.Time
	transferEpoch int64
	// uncommittedNames has the answer of each of listShards that has given one.
	uncommittedNames map[string][]string
}

// listShards returns the shards to ask.
func (r *dependencyReview) listShards() (shards []string) {
	for _, dependency := range r.dependencies {
		shards = append(shards, dependency.Coordinator)
		for _, lock := range r.locks {
			if lock.shard != unknownShard && lock.mask&dependency.ShardMask != 0 {
				shards = append(shards, lock.shard)
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (r *dependencyReview) listPossibleDependencies() (names []string) {
	for _, dependency := range r.dependencies {
		if slices.ContainsFunc(r.locks, func(lock shardLock) bool { return r.canHaveReleased(dependency, lock) }) {
			names = append(names, dependency.Name)
		}
	}
	return names
}

func (r *dependencyReview) canHaveReleased(dependency twophase.Dependency, lock shardLock) bool {
	undecidedNames, hasCoordinator := r.uncommittedNames[dependency.Coordinator]
	earliestPrepareTime := r.waitTime.Add(-dependency.Age - dependency.Age/clockRateDivisor)
	switch {
	case slices.Contains(undecidedNames, dependency.Name):
		return false
	case !hasCoordinator && dependency.Age >= 0 && lock.endTime.Before(earliestPrepareTime):
		return false // Only here does the shard's wall clock count, because the alternative is to wait for the coordinator's failover.
	case lock.shard == unknownShard || dependency.Epoch < r.transferEpoch:
		return true
	}
	return lock.mask&dependency.ShardMask != 0 && !slices.Contains(r.uncommittedNames[lock.shard], dependency.Name)
}
