package router

import (
	"context"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/regression"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// moveMeter is the immutable part of the map that classifies an execution for the cutover's guard.
type moveMeter struct {
	*regression.Meter
	// newShards is empty while no range is moved.
	newShards map[string]bool
}

// runMeterUpdates keeps router.meter current, and nil outside a move.
func (r *router) runMeterUpdates(ctx context.Context) {
	// The condition sees each new state, and never ends the wait.
	_, _ = r.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		if state.Map == nil || state.Map.Move == nil {
			r.meter.Store(nil)
			return false
		}
		move, updated := state.Map.Move, &moveMeter{newShards: map[string]bool{}}
		if previous := r.meter.Load(); previous != nil && previous.LayoutID == move.Target.ID {
			updated.Meter = previous.Meter
		} else {
			updated.Meter = regression.NewMeter(move.Target.ID)
		}
		if move.HasMovedRanges() {
			for _, shard := range move.Target.Shards {
				updated.newShards[shard] = true
			}
			for _, shard := range state.Map.Current.Shards {
				delete(updated.newShards, shard)
			}
		}
		r.meter.Store(updated)
		return false
	})
}

func (r *router) buildMeterReport() *regression.Report {
	if meter := r.meter.Load(); meter != nil {
		return meter.BuildReport()
	}
	return &regression.Report{}
}

// statementTimer measures the running statement of a session. The last one of a request includes the implicit commit.
// A request with one statement needs no reading of the clock beyond those of the request itself.
type statementTimer struct {
	// meter is nil unless a statement is being measured.
	meter       *moveMeter
	fingerprint sqlroute.Fingerprint
	startTime   time.Duration
	// hasRoute and usesNewShard cover all attempts and steps.
	hasRoute, usesNewShard bool
}

// beginStatement ends the measurement of the previous statement of the request. isFirst is true if there is none.
func (t *statementTimer) beginStatement(r *router, plan *sqlroute.Plan, requestStartTime time.Duration, isFirst bool) {
	meter := r.meter.Load()
	if meter == nil {
		return
	}
	startTime := requestStartTime
	if !isFirst {
		startTime = r.readClock()
		t.finishStatement(startTime, "")
	}
	if plan.Kind.IsRouted() && plan.Kind != sqlroute.KindAnyShard {
		*t = statementTimer{meter: meter, fingerprint: plan.Fingerprint, startTime: startTime}
	}
}

func (t *statementTimer) recordRoute(route *sqlroute.Route) {
	if t.meter == nil {
		return
	}
	t.hasRoute = true
	for index := 0; index < len(route.Targets) && !t.usesNewShard; index++ {
		t.usesNewShard = t.meter.newShards[route.Targets[index].Shard]
	}
}

// finishStatement omits the errors of a failover, a shutdown or a cut, which say nothing about a layout.
func (t *statementTimer) finishStatement(now time.Duration, errorCode string) {
	meter := t.meter
	if t.meter = nil; meter == nil ||
		errorCode == codeSerializationFailure || strings.HasPrefix(errorCode, "08") || strings.HasPrefix(errorCode, "57P") {
		return
	}
	group := regression.GroupOld
	if len(meter.newShards) == 0 {
		group = regression.GroupBaseline
	} else if t.usesNewShard || !t.hasRoute && errorCode != "" {
		group = regression.GroupNew
	}
	meter.RecordExecution(t.fingerprint.Hash, t.fingerprint.Text, group, now-t.startTime, errorCode)
}
