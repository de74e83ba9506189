package router

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// maxLayoutBytes is the limit of the shard map, which contains a layout.
const maxLayoutBytes = 32 << 20

// observedTransactions keeps the buffers of a recording away from idle sessions.
var observedTransactions = sync.Pool{New: func() any { return &shadow.Transaction{} }}

// trafficObserver records the statements of a session for the shadow report, the warm-up and the cutover's guard.
type trafficObserver struct {
	router      *router
	transaction *transaction
	shards      *shardConnector
	sender      *batchSender
	timer       statementTimer

	// observed has the transaction's statements for the shadow report, or is nil.
	observed *shadow.Transaction
}

// observeStatement records a statement that has succeeded. isAlone is true if it was a whole transaction.
func (o *trafficObserver) observeStatement(e *execution, isAlone bool) {
	st, tx := e.portal.statement, o.transaction
	if !st.plan.Kind.IsRouted() || e.isStep || e.isGatherStep {
		return
	}
	o.sampleStatement(e)
	o.mirrorRead(e)
	observed := shadow.Statement{
		Fingerprint: st.plan.Fingerprint, SQL: st.plan.SQL, SearchPath: st.searchPath, Hint: tx.Effective.Hint,
		Role:   tx.Effective.CurrentUser,
		Values: e.portal.arguments.Values, Formats: e.portal.arguments.Formats, TypeOIDs: st.parameterTypes,
	}
	if e.isShardCopy() {
		e.copy.describeBatch(&observed)
	}
	o.router.recorder.RecordStatement(&observed)
	// Any other statement leaves the transaction's shards as they are. A serializable write must stay on one shard even alone.
	if tx.HasCommonSnapshot || (isAlone || e.mode != txn.ModeJoin) && (!e.takesLock || !tx.IsSerializable()) {
		return
	}
	if o.observed == nil {
		o.observed = observedTransactions.Get().(*shadow.Transaction)
	}
	o.observed.IsolationLevel = tx.IsolationLevel
	o.observed.AddStatement(&observed)
}

// finishObservation records the transaction that is ending.
func (o *trafficObserver) finishObservation() {
	if o.observed == nil {
		return
	}
	if len(o.observed.Statements) > 1 || len(o.observed.Statements) == 1 && o.transaction.KeepsSnapshot() {
		o.router.recorder.RecordTransaction(o.observed)
	}
	o.observed.Reset()
	observedTransactions.Put(o.observed)
	o.observed = nil
}

func (r *router) runRecorderRotation(ctx context.Context) {
	for timeutil.Sleep(ctx, shadow.WindowDuration) == nil {
		r.recorder.Rotate()
	}
}

func (r *router) serveShadowReport(writer http.ResponseWriter, request *http.Request) {
	var target shardmap.Layout
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxLayoutBytes)).Decode(&target); err != nil ||
		target.CountRanges() == 0 {
		http.Error(writer, "the request is not a layout", http.StatusBadRequest)
		return
	}
	stages := shadow.BuildStages(r.View.GetState().Map, &target)
	report, err := r.recorder.Assess(request.Context(), shadow.SimulateTransaction, r.planner.Clone(), stages)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	rpc.ServeJSON(func() *shadow.Report { return report })(writer, request)
}
