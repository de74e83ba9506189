package router

import (
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A read-only REPEATABLE READ transaction can pin every owner with the snapshots of one instant. A step without tables takes them as
// onesnapshot.go does, and passes the checks of any fan-out. Its later statements use those connections and that map.
//
// Busy shards never stop committing by themselves, so a failed attempt starts a short hold of new writers. Only progress depends on it,
// and each shard ends it by itself. See journal/decisions/common-snapshot.md.

const (
	// Each further hold for one snapshot is twice as long.
	minWriteHoldDuration = 40 * time.Millisecond
	maxWriteHoldDuration = 200 * time.Millisecond
	// writeHoldPauseFactor is the time after a hold in which the router starts no other, as a multiple of its duration.
	writeHoldPauseFactor = 2
)

var openSnapshotSQL = "SELECT WHERE " + fencesql.FormatReadAssertion(1) + " AND " + visibility.ReportCondition

// needsCommonSnapshot reports whether the statement that has ended with err can succeed after openCommonSnapshot.
func (x *executor) needsCommonSnapshot(e *execution, err error) bool {
	return errors.Is(err, txn.ErrNeedsCommonSnapshot) ||
		sqlroute.AllowsGather(err) && e.getKind() == sqlroute.KindRead && x.transaction.CanOpenCommonSnapshot(e.isLast)
}

// openCommonSnapshot pins every owner.
func (x *executor) openCommonSnapshot() error {
	st, err := x.preparer.createSimpleStatement("SELECT")
	if err != nil {
		return err
	}
	step := &execution{portal: &portal{statement: st}, isSimpleQuery: true}
	step.computeRoute = func(shardMap *shardmap.Map, route *sqlroute.Route) {
		*route = sqlroute.Route{ReportsCommits: true}
		for _, destination := range shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval) {
			route.Targets = append(route.Targets, sqlroute.Target{Destination: destination, SQL: openSnapshotSQL})
		}
	}
	holdDuration := minWriteHoldDuration
	step.holdWrites = func() {
		if x.router.writeHolder.startHold(x.shards, step, holdDuration) {
			holdDuration = min(2*holdDuration, maxWriteHoldDuration)
		}
	}
	if _, err := x.runStep(step); err != nil {
		return err
	}
	x.transaction.HasCommonSnapshot = true
	return nil
}

// writeHolder runs one hold of the router at a time.
type writeHolder struct{ isBusy atomic.Bool }

// startHold holds the new writers on the targets of step in the background, unless it returns false.
func (h *writeHolder) startHold(c *shardConnector, step *execution, duration time.Duration) bool {
	r, move := c.router, step.shardMap.Move
	// A writer that bypasses the routers would get an error for the lock of its range.
	mayHaveDirectWriters := move.IsFencedByRange() && move.EverMoved.CountRanges() == 0 && r.View.GetState().IsAttached(step.shardMap.Current)
	if mayHaveDirectWriters || h.isBusy.Swap(true) {
		return false
	}
	var requests []pool.Request
	for _, target := range step.route.Targets {
		requests = append(requests, pool.Request{Shard: target.Shard, User: c.user, SettingsSQL: c.transaction.Initial.SettingsSQL})
	}
	ctx, sql := c.request.routerCtx, "SELECT pgrekey.hold_writes("+strconv.FormatInt(duration.Milliseconds(), 10)+")"
	time.AfterFunc((1+writeHoldPauseFactor)*duration, func() { h.isBusy.Store(false) })
	go fanout.RunOnAll(requests, func(request pool.Request) {
		if connection, err := r.pool.Acquire(ctx, request); err == nil {
			defer connection.Release()
			_, _ = connection.Query(sql) // The next attempt fails again.
		}
	})
	return true
}
