package router

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A plan keeps its whole schema alive, which no budget counts. So after a change of the schema, the prepared statements of a session
// outside a transaction keep only their text, and are planned again at their next use.

const stalePlanScanInterval = 250 * time.Millisecond

// runStalePlanScans serves the sessions that send no further request.
func (r *router) runStalePlanScans(ctx context.Context) {
	for timeutil.Sleep(ctx, stalePlanScanInterval) == nil {
		shardMap := r.View.GetState().Map
		if shardMap == nil {
			continue
		}
		serial := r.planner.GetSchemaSerial(shardMap)
		if r.schemaSerial.Swap(serial) == serial {
			continue
		}
		for _, s := range r.listSessions() {
			s.statements.mutex.Lock()
			s.statements.dropStalePlans(r)
			s.statements.mutex.Unlock()
		}
	}
}

// setIdle is called by the session. While isIdle is true, it must use no statement.
func (p *preparedStatements) setIdle(r *router, isIdle bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isIdle = isIdle
	p.dropStalePlans(r)
}

// dropStalePlans requires mutex.
func (p *preparedStatements) dropStalePlans(r *router) {
	serial := r.schemaSerial.Load()
	if !p.isIdle || p.checkedSerial == serial {
		return
	}
	p.checkedSerial = serial
	for _, st := range p.byName {
		if st.planner != nil && (st.planner != r.planner || st.plan.GetSchemaSerial() < serial) {
			st.droppedResolutionHash = st.plan.GetResolutionHash()
			st.plan, st.planner = &sqlroute.Plan{SQL: st.plan.SQL}, nil
		}
	}
}

// findPlannedStatement returns the prepared statement with name, after it has replaced a plan that dropStalePlans has dropped.
func (s *session) findPlannedStatement(name []byte) (*statement, error) {
	st, err := s.statements.findStatement(name)
	if err != nil || st.planner != nil {
		return st, err
	}
	searchPath := s.transaction.Effective.SearchPath
	plan, err := s.migrator.planStatement(searchPath, st.plan.SQL)
	if err != nil {
		return nil, err
	}
	st.replacePlan(plan, s.migrator.getPlanner(), searchPath)
	return st, nil
}
