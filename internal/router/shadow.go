package router

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/rpc"
	"github.com/pgrekey/pgrekey/internal/shadow"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

// maxLayoutBytes is the limit of the shard map, which contains a layout.
const maxLayoutBytes = 32 << 20

// observedTransactions keeps the buffers of a recording away from idle sessions.
var observedTransactions = sync.Pool{New: func() any { return &shadow.Transaction{} }}

// observeStatement records a statement that has succeeded. isAlone is true if it was a whole transaction.
func (s *session) observeStatement(e *execution, isAlone bool) {
	st, tx := e.portal.statement, &s.transaction
	if !st.plan.Kind.IsRouted() || e.isStep {
		return
	}
	s.sampleStatement(e)
	observed := shadow.Statement{
		Fingerprint: st.plan.Fingerprint, SQL: st.plan.SQL, SearchPath: st.searchPath, Hint: tx.effective.hint,
		Values: e.portal.arguments.Values, Formats: e.portal.arguments.Formats, TypeOIDs: st.parameterTypes,
	}
	if e.isShardCopy() {
		e.copy.describeBatch(&observed)
	}
	s.router.recorder.RecordStatement(&observed)
	// Any other statement leaves the transaction's shards as they are.
	if isAlone || e.mode != modeJoin {
		return
	}
	if s.observed == nil {
		s.observed = observedTransactions.Get().(*shadow.Transaction)
	}
	s.observed.IsolationLevel = tx.isolationLevel
	s.observed.AddStatement(&observed)
}

// finishObservation records the transaction that is ending.
func (s *session) finishObservation() {
	if s.observed == nil {
		return
	}
	if len(s.observed.Statements) > 1 || len(s.observed.Statements) == 1 && s.transaction.keepsSnapshot() {
		s.router.recorder.RecordTransaction(s.observed)
	}
	s.observed.Reset()
	observedTransactions.Put(s.observed)
	s.observed = nil
}

func (r *router) runRecorderRotation(ctx context.Context) {
	for timeutil.Sleep(ctx, shadow.WindowDuration) == nil {
		r.recorder.Rotate()
	}
}

func (r *router) serveShadowReport(writer http.ResponseWriter, request *http.Request) {
	var target shardmap.Layout
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxLayoutBytes)).Decode(&target); err != nil || target.CountRanges() == 0 {
		http.Error(writer, "the request is not a layout", http.StatusBadRequest)
		return
	}
	report, err := r.recorder.Assess(request.Context(), SimulateTransaction, r.planner.Clone(), shadow.BuildStages(r.View.GetState().Map, &target))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	rpc.ServeJSON(func() *shadow.Report { return report })(writer, request)
}

// SimulateTransaction implements shadow.Simulator with the steps by which a session routes a statement.
func SimulateTransaction(planner *sqlroute.Planner, shardMap *shardmap.Map, simulated *shadow.Transaction) (outcome shadow.Outcome) {
	s := &session{router: &router{}, transaction: transaction{isExplicit: simulated.IsolationLevel != "", isolationLevel: simulated.IsolationLevel}}
	for index := range simulated.Statements {
		e, err := s.simulateStatement(planner, shardMap, &simulated.Statements[index])
		outcome.UsesLookup = outcome.UsesLookup || s.route.UsesLookup
		if err != nil {
			outcome.Refusal = err.Error()
			if refusal := convertError(err, pgwire.SeverityError); refusal != nil {
				outcome.Refusal = refusal.Message
			}
			return outcome
		}
		if s.route.WritesReferenceTable { // Its one target is only the first shard to change.
			if outcome.Shards, outcome.IsAtomicWrite = slices.Clone(shardMap.Current.Shards), true; shardMap.Move != nil {
				outcome.Shards = append(outcome.Shards, shardMap.Move.Target.Shards...)
			}
			continue
		}
		outcome.IsAtomicWrite = outcome.IsAtomicWrite || s.route.RowTargets != nil && len(s.route.Targets) > 1
		for _, target := range s.route.Targets {
			if s.transaction.isExplicit && e.mode != modeJoin || slices.Contains(outcome.Shards, target.Shard) {
				continue
			}
			outcome.Shards = append(outcome.Shards, target.Shard)
			s.transaction.pinned = append(s.transaction.pinned, &participant{shard: target.Shard})
		}
	}
	return outcome
}

func (s *session) simulateStatement(planner *sqlroute.Planner, shardMap *shardmap.Map, simulated *shadow.Statement) (*execution, error) {
	plan, err := planner.GetPlan(shardMap, simulated.SearchPath, simulated.SQL)
	if err == nil {
		plan, err = plan.WithHint(simulated.Hint)
	}
	if s.route = (sqlroute.Route{}); err != nil {
		return nil, err
	}
	e := &execution{portal: &portal{statement: &statement{plan: plan}}, shardMap: shardMap, isLast: true}
	if err := plan.Route(shardMap, &sqlroute.Request{Values: simulated.Values, Formats: simulated.Formats, TypeOIDs: simulated.TypeOIDs}, &s.route); err != nil {
		return nil, err
	}
	if err := s.finishRouting(e); err != nil && !errors.Is(err, errWritesReferenceTable) {
		return nil, err
	}
	return e, s.selectMode(e)
}
