package router

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/regression"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// While no range is moved, `reshard mirror` has the router repeat a share of the reads on the new shards, in the background.
// A repetition has the route that it would have after the last cut. It has no read assertion, so its rows never reach a client.

const (
	// maxMirroredReadCount limits the repetitions that run at once, and so the connections that they take on each new shard.
	maxMirroredReadCount = 8
	// mirrorTimeout limits a repetition's wait for its connections, and mirrorLimitsSQL its execution.
	mirrorTimeout   = 2 * time.Second
	mirrorLimitsSQL = "SELECT pg_catalog.set_config('statement_timeout', '2s', true)"
	// codeShardUnavailable stands for an error without a SQLSTATE.
	codeShardUnavailable = "08006"
)

// readMirror is the state of one regression.MirrorRequest.
type readMirror struct {
	// ctx ends with the request.
	ctx   context.Context
	share float64
	// movedMap is liveMap with all ranges moved.
	liveMap, movedMap *shardmap.Map
	meter             *regression.Meter
	// slots has an element for each running repetition.
	slots        chan struct{}
	droppedCount atomic.Int64
}

func (r *router) serveMirrorRequest(writer http.ResponseWriter, request *http.Request) {
	var body regression.MirrorRequest
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	liveMap := r.View.GetState().Map
	if !liveMap.Move.IsFencedByRange() {
		http.Error(writer, "no move is streaming", http.StatusConflict)
		return
	}
	target := liveMap.Move.Target
	mirror := &readMirror{
		ctx: request.Context(), share: body.Percent / 100, meter: regression.NewMeter(target.ID), slots: make(chan struct{}, maxMirroredReadCount),
		liveMap: liveMap, movedMap: liveMap.WithMovedRanges(shardmap.NewRangeSet(target.CountRanges(), target.ListAllRanges()...)),
	}
	if !r.readMirror.CompareAndSwap(nil, mirror) {
		http.Error(writer, "another `pgrekey reshard mirror` is running", http.StatusConflict)
		return
	}
	_ = timeutil.Sleep(request.Context(), min(body.Duration, regression.MaxMirrorDuration)) // The caller has disconnected.
	r.readMirror.Store(nil)
	for range maxMirroredReadCount { // The slowest repetitions belong in the report.
		select {
		case mirror.slots <- struct{}{}:
		case <-request.Context().Done():
		}
	}
	rpc.ServeJSON(func() regression.MirrorReport {
		return regression.MirrorReport{Statements: mirror.meter.BuildReport().Statements, DroppedCount: mirror.droppedCount.Load()}
	})(writer, request)
}

// mirrorRead follows a statement that has succeeded. It repeats only reads that are proven to have no effect.
func (o *trafficObserver) mirrorRead(e *execution) {
	mirror, tx, st := o.router.readMirror.Load(), o.transaction, e.portal.statement
	if mirror == nil || st.plan.Kind != sqlroute.KindRead || rand.Float64() >= mirror.share {
		return
	}
	if effects := st.plan.GetEffects(); effects.HasUnknownCode || effects.CanNotify() || effects.LocalSettings != nil ||
		st.plan.ReadsSequence() || st.plan.UsesCatalog {
		return
	}
	// A transaction's own settings and tables are unknown to other connections.
	if e.routedPlan == nil || e.copy != nil || e.declaredCursor != nil || tx.Effective != tx.Initial || tx.migration != nil ||
		len(st.plan.SQL)+len(e.portal.bindBody) > maxSampleBytes ||
		e.shardMap.Move == nil || e.shardMap.Move.HasMovedRanges() || !e.routedPlan.IsCurrent(mirror.liveMap) {
		return
	}
	select {
	case mirror.slots <- struct{}{}:
	default:
		mirror.droppedCount.Add(1)
		return
	}
	fingerprint := st.plan.Fingerprint
	mirror.meter.RecordExecution(fingerprint.Hash, fingerprint.Text, regression.GroupBaseline, o.router.readClock()-o.timer.startTime, "")
	read := o.copyRead(e, mirror)
	go func() {
		defer func() { <-mirror.slots }()
		recovery.Run(o.router.Logger, "mirrored read", func() {
			defer read.session.close()
			defer time.AfterFunc(mirrorTimeout, func() { read.session.request.cancelCtx(errCanceled) }).Stop()
			startTime, errorCode := time.Now(), ""
			if err := read.runOnNewShards(); err != nil {
				errorCode = cmp.Or(convertError(err, pgwire.SeverityError), pgwire.NewError(codeShardUnavailable, "%v", err)).Code
			}
			mirror.meter.RecordExecution(fingerprint.Hash, fingerprint.Text, regression.GroupNew, time.Since(startTime), errorCode)
		})
	}()
}

// mirroredRead shares no mutable state with the client's session.
type mirroredRead struct {
	mirror *readMirror
	// session has no client.
	session   *session
	statement *statement
	arguments pgwire.Arguments
}

func (o *trafficObserver) copyRead(e *execution, mirror *readMirror) *mirroredRead {
	st, s := e.portal.statement, newSession(mirror.ctx, o.router, nil)
	s.shards.user, s.shards.login = o.shards.user, o.shards.login
	s.shards.customSettings.definedNames = slices.Clone(o.shards.customSettings.definedNames)
	s.transaction.State = txn.NewState[*participant](o.transaction.Initial)
	read := &mirroredRead{mirror: mirror, session: s, statement: &statement{
		plan: e.routedPlan, parameterTypes: slices.Clone(st.parameterTypes), valueTypes: slices.Clone(st.valueTypes),
		declaresUserTypes: st.declaresUserTypes, shardParameterTypes: st.shardParameterTypes, isSingleUse: st.isSingleUse,
	}}
	for index, value := range e.portal.arguments.Values {
		read.arguments.Append(bytes.Clone(value), e.portal.arguments.Formats[index])
	}
	return read
}

func (m *mirroredRead) runOnNewShards() error {
	x, st := m.session.dispatcher.executor, m.statement
	lookups := &lookupReader{client: x.lookups, shardMap: m.mirror.liveMap}
	request := sqlroute.Request{
		Values: m.arguments.Values, Formats: m.arguments.Formats, TypeOIDs: st.parameterTypes, Role: x.transaction.Effective.CurrentUser,
		Lookups: lookups, IsMirrored: true,
	}
	if err := st.plan.Route(m.mirror.movedMap, &request, &x.route); err != nil || lookups.err != nil {
		return cmp.Or(lookups.err, err)
	}
	slices.SortFunc(x.route.Targets, func(a, b sqlroute.Target) int { return cmp.Compare(a.Shard, b.Shard) }) // As in acquireAllTargets.
	var participants []*participant
	for _, target := range x.route.Targets {
		p, err := x.shards.getParticipant(target.Shard, st, txn.ModeRead, false)
		if err != nil {
			return err
		}
		participants = append(participants, p)
	}
	for index, p := range participants {
		target, arguments := &x.route.Targets[index], &pgwire.Arguments{}
		x.sender.fenceArguments.encodeValues(m.mirror.liveMap.Epoch, &target.Destination)
		appendShardArguments(arguments, &m.arguments, &x.sender.fenceArguments, &x.route)
		p.oids.translateArguments(st, arguments)
		shardStatement := p.oids.translateStatement(st, x.sender.buildShardStatement(st, target))
		p.beginBatch()
		p.queueCommand("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
		p.queueCommand(mirrorLimitsSQL)
		p.queueStep(shardStatement, arguments)
		p.queueCommand("ROLLBACK")
		p.sendBatch()
	}
	var err error
	for _, p := range participants {
		p.drainBatch()
		if err = cmp.Or(err, p.connectionError); err == nil && p.serverError != nil {
			err = p.serverError
		}
	}
	return err
}
