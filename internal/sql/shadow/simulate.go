package shadow

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// shardName is a txn.Participant without a connection.
type shardName string

func (s shardName) GetShard() string { return string(s) }

// simulation is one run of SimulateTransaction.
type simulation struct {
	planner  *sqlroute.Planner
	shardMap *shardmap.Map
	state    txn.State[shardName]
	outcome  Outcome
}

// SimulateTransaction routes simulated under shardMap by the decisions that a router uses, without running it.
func SimulateTransaction(planner *sqlroute.Planner, shardMap *shardmap.Map, simulated *Transaction) Outcome {
	s := simulation{planner: planner, shardMap: shardMap}
	s.state.IsExplicit, s.state.IsolationLevel = simulated.IsolationLevel != "", simulated.IsolationLevel
	for index := range simulated.Statements {
		if err := s.simulateStatement(&simulated.Statements[index]); err != nil {
			s.outcome.Refusal = formatRefusal(err)
			break
		}
	}
	return s.outcome
}

func formatRefusal(err error) string {
	if refusal, isFound := errors.AsType[*sqlroute.Error](err); isFound {
		return refusal.Message
	}
	return err.Error()
}

func (s *simulation) simulateStatement(simulated *Statement) error {
	plan, err := s.planner.GetPlan(s.shardMap, simulated.SearchPath, simulated.SQL)
	if err == nil {
		plan, err = plan.WithHint(simulated.Hint)
	}
	var route sqlroute.Route
	if err == nil {
		request := sqlroute.Request{Values: simulated.Values, Formats: simulated.Formats, TypeOIDs: simulated.TypeOIDs, Role: simulated.Role}
		err = plan.Route(s.shardMap, &request, &route)
	}
	s.outcome.UsesLookup = s.outcome.UsesLookup || route.UsesLookup
	if sqlroute.AllowsGather(err) {
		return s.simulateGather(simulated, plan, err)
	}
	if err != nil {
		return err
	}
	effects := plan.GetEffects()
	if shardRead := cmp.Or(effects.TransactionTimeRead, effects.StatementTimeRead); shardRead != "" && len(route.Targets) > 1 {
		return txn.NewShardTimeError(shardRead)
	}
	mode, _, err := s.state.SelectMode(txn.Statement{Kind: plan.Kind, Targets: route.Targets, IsLast: true})
	if err == nil {
		s.recordRoute(plan, &route, mode)
	}
	return err
}

// simulateGather returns refusal, that of the statement's own route, if plan cannot be divided. It ignores semi-joins.
func (s *simulation) simulateGather(simulated *Statement, plan *sqlroute.Plan, refusal error) error {
	request := sqlroute.Request{Values: simulated.Values, Formats: simulated.Formats, TypeOIDs: simulated.TypeOIDs}
	if evaluation, err := plan.NewEvaluation(s.shardMap, &request); err != nil {
		return err
	} else if evaluation != nil { // The route of the write depends on the result of the query.
		query := *simulated
		query.SQL, s.outcome.UsesGather = evaluation.QuerySQL, s.outcome.UsesGather || evaluation.NeedsDescription
		return s.simulateStatement(&query)
	}
	gather, err := plan.NewGather(s.shardMap, len(simulated.Values))
	if gather == nil {
		return cmp.Or(err, refusal)
	}
	simulateStep := func(sql string, values [][]byte) error {
		step := *simulated
		step.SQL, step.Values = sql, slices.Concat(simulated.Values, values)
		return s.simulateStatement(&step)
	}
	s.outcome.UsesGather = true
	gather.DisableSemiJoins()
	if err := simulateStep(gather.FormatRead()); err != nil || plan.Kind == sqlroute.KindRead {
		return err
	}
	return simulateStep(gather.FormatFinal())
}

func (s *simulation) recordRoute(plan *sqlroute.Plan, route *sqlroute.Route, mode txn.Mode) {
	outcome := &s.outcome
	if route.WritesReferenceTable { // Its one target is only the first shard to change.
		outcome.Shards, outcome.IsAtomicWrite = slices.Clone(s.shardMap.Current.Shards), true
		if s.shardMap.Move != nil {
			outcome.Shards = append(outcome.Shards, s.shardMap.Move.Target.Shards...)
		}
		return
	}
	s.predictKeyHandling(plan, route)
	outcome.IsAtomicWrite = outcome.IsAtomicWrite || route.RowTargets != nil && len(route.Targets) > 1
	for _, target := range route.Targets {
		if s.state.IsExplicit && mode != txn.ModeJoin || slices.Contains(outcome.Shards, target.Shard) {
			continue
		}
		outcome.Shards = append(outcome.Shards, target.Shard)
		s.state.PinParticipant(shardName(target.Shard), s.shardMap)
	}
}

// predictKeyHandling adds what follows a statement that writes a generated key or a shard key.
func (s *simulation) predictKeyHandling(plan *sqlroute.Plan, route *sqlroute.Route) {
	shardCount := len(s.shardMap.ListShards())
	if strings.Contains(route.ReportedKeys, fencesql.FormatKeySelector("", true)) {
		s.outcome.SearchedShardCount = shardCount
	}
	if !route.AssignsKey || shardCount == 1 {
		return
	}
	if s.state.KeepsSnapshot() {
		s.outcome.RowMoveRefusal = "a row can move to another shard only at READ COMMITTED"
	} else if err := plan.CheckRowMove(); err != nil && !s.state.IsExplicit { // The statement has the finding.
		s.outcome.RowMoveRefusal = formatRefusal(err)
	}
}
