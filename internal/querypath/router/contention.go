package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Two statements that lock the same rows on two shards can each get one shard's rows. So a multi-shard statement first waits
// only briefly for a lock. It is then repeated under the contention lock, which one statement has at a time.
// Every cycle of such statements thus has one that soon releases its rows. Only progress depends on the contention lock.
const (
	probeLockTimeoutSQL = "SET LOCAL lock_timeout = 20"
	// contentionLockTimeout is the wait, in the router and then on the shard, after which the statement runs without the lock.
	contentionLockTimeout = 400 * time.Millisecond
	contentionLockSQL     = "SELECT pg_catalog.pg_advisory_xact_lock(1380339280, -2)"
)

var errLockContention = &transientError{cause: errors.New("another transaction has a lock that the statement needs")}

// contentionState is the progress of one statement through that protocol.
type contentionState int

const (
	contentionUnknown contentionState = iota
	contentionDetected
	// contentionLasting follows a lock timeout under the contention lock, which a statement behind a long transaction must not keep.
	contentionLasting
)

// probesLocks reports whether the attempt has probeLockTimeoutSQL, unless the client has set a timeout.
func (e *execution) probesLocks(tx *transaction) bool {
	return len(e.route.Targets) > 1 && e.contention == contentionUnknown && (tx.Pinned == nil || !tx.KeepsSnapshot())
}

// runWithContentionLock is runOnMultipleShards, under the contention lock if an earlier attempt has waited for a lock.
func (x *executor) runWithContentionLock(e *execution) error {
	if e.contention == contentionDetected {
		first := slices.MinFunc(e.route.Targets, func(left, right sqlroute.Target) int { return strings.Compare(left.Shard, right.Shard) })
		defer x.shards.acquireContentionLock(first.Shard)()
	}
	err := x.runOnMultipleShards(e)
	if errors.Is(err, errLockContention) {
		e.contention = contentionDetected
	} else if errors.Is(err, errSuspectedDeadlock) || getTransientCode(err) == codeLockNotAvailable {
		e.contention = contentionLasting
	}
	return err
}

// acquireContentionLock excludes the router's other sessions first, so that the waiters of one router use one connection of shard.
func (c *shardConnector) acquireContentionLock(shard string) (releaseLock func()) {
	ctx, cancel := context.WithTimeout(c.request.ctx, contentionLockTimeout)
	defer cancel()
	select {
	case c.router.contentionLock <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	// A shared connection could be the last one, which the statement then waits for.
	connection, err := c.router.pool.Acquire(ctx, pool.Request{
		Shard: shard, User: c.user, SettingsSQL: c.transaction.Initial.SettingsSQL, IsDedicated: true,
	})
	p := &participant{shards: c, connection: connection, shard: shard}
	if err == nil {
		_ = p.runCommands("BEGIN", fmt.Sprint("SET LOCAL lock_timeout = ", contentionLockTimeout.Milliseconds()), contentionLockSQL)
	}
	return func() {
		p.releaseConnection()
		<-c.router.contentionLock
	}
}
