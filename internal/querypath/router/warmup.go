package router

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// During a move the router samples its statements. Once the new shards have their indexes and statistics, it has the idle
// connections of each layout that can gain ranges parse and plan them in each form that a cut can give them. It never executes one.
// It does execute the object assertion of a write, whose first execution on a backend queries the catalog twice.

const (
	warmUpInterval = 200 * time.Millisecond
	// warmUpDelayAfterCut keeps the warm-up from competing with the next cut of the same command.
	warmUpDelayAfterCut = 2 * time.Second
	// sampleHalfLife is the interval at which the execution counts are halved. A sample whose count reaches zero is dropped.
	sampleHalfLife = time.Minute
	maxSampleCount = 256
	// maxSampleBytes limits the text and the values of a sample.
	maxSampleBytes = 32 << 10
	// maxWarmUpStatementCount leaves most of a connection's statement cache to the requests.
	maxWarmUpStatementCount = 64
	// genericPlanBindCount is the Bind at which PostgreSQL first builds a generic plan.
	genericPlanBindCount = 6
	// minStatementShare is the share of the executions below which a statement delays too few requests to be worth planning.
	minStatementShare = 0.002
	// shardsPerWarmUpWorker keeps the warm-up's duration independent of the shard count.
	shardsPerWarmUpWorker = 8
)

//go:embed warmup.sql
var warmUpSQL string

// sampleKey includes the session's role and settings, which a statement must be parsed under.
type sampleKey struct {
	user, settingsSQL string
	fingerprintHash   uint64
}

// statementSample is one execution. Only runWarmUp uses forms.
type statementSample struct {
	key            sampleKey
	executionCount atomic.Int64
	plan           *sqlroute.Plan
	request        sqlroute.Request
	// statement lacks SQL, which depends on the route.
	statement pool.Statement
	// objectCheck has no SQL unless the statement needs an object assertion or a relation check.
	objectCheck pool.Statement
	// forms has the steps for the shards of a layout, by layout ID.
	forms map[int][]pool.WarmUpStep
}

// statementSamples has a *statementSample for each sampleKey.
type statementSamples struct {
	sync.Map
	sampleCount atomic.Int64
}

// sampleStatement counts an execution that has succeeded during a move.
func (o *trafficObserver) sampleStatement(e *execution) {
	st, settings, samples := e.portal.statement, o.transaction.Initial, &o.router.samples
	// A transaction's own settings and tables are unknown to other connections.
	if e.shardMap.Move == nil || e.copy != nil || st.plan.UsesCatalog || o.transaction.Effective != settings ||
		o.transaction.migration != nil {
		return
	}
	key := sampleKey{user: o.shards.user, settingsSQL: settings.SettingsSQL, fingerprintHash: st.plan.Fingerprint.Hash}
	if sample, isFound := samples.Load(key); isFound {
		sample.(*statementSample).executionCount.Add(1)
		return
	}
	if samples.sampleCount.Load() >= maxSampleCount || len(st.plan.SQL)+len(e.portal.bindBody) > maxSampleBytes {
		return
	}
	request := e.portal.buildRequest()
	sample := &statementSample{
		key: key, plan: st.plan, statement: o.sender.buildShardStatement(st, &sqlroute.Target{}),
		request: sqlroute.Request{Formats: slices.Clone(request.Formats), TypeOIDs: slices.Clone(request.TypeOIDs)},
	}
	sample.request.NeedsPlanCheck, sample.request.RowAgeShards = e.needsPlanCheck(o.transaction), e.selectRowAgeShards(o.router, o.transaction)
	for _, value := range request.Values {
		sample.request.Values = append(sample.request.Values, bytes.Clone(value))
	}
	if sample.objectCheck = e.selectRelationCheck(o.transaction); sample.objectCheck.SQL == "" && e.needsObjectAssertion(o.transaction) {
		sample.objectCheck = pool.Statement{SQL: fence.FormatObjectAssertion(e.formatObjectDigests())}
	}
	sample.executionCount.Store(1)
	if _, isFound := samples.LoadOrStore(key, sample); !isFound {
		samples.sampleCount.Add(1)
	}
}

// listFrequentSamples returns samples in descending order of count, and drops those that shardMap has outdated.
func (s *statementSamples) listFrequentSamples(shardMap *shardmap.Map, halvesCounts bool) (samples []*statementSample) {
	counts, totalCount := map[*statementSample]int64{}, int64(0)
	for key, value := range s.Range {
		sample := value.(*statementSample)
		count := sample.executionCount.Load()
		if halvesCounts {
			count = sample.executionCount.Add(-(count + 1) / 2)
		}
		if count == 0 || shardMap.Move == nil || sample.statement.SchemaVersion != shardMap.SchemaVersion ||
			!sample.plan.IsCurrent(shardMap) {
			s.Delete(key)
			s.sampleCount.Add(-1)
			continue
		}
		samples, counts[sample], totalCount = append(samples, sample), count, totalCount+count
	}
	slices.SortFunc(samples, func(first, second *statementSample) int { return cmp.Compare(counts[second], counts[first]) })
	return slices.DeleteFunc(samples, func(sample *statementSample) bool {
		return float64(counts[sample]) < minStatementShare*float64(totalCount)
	})
}

// computeForms routes the sample with all, none, the even and the odd ranges moved.
func (sample *statementSample) computeForms(shardMap *shardmap.Map) {
	bindCount := genericPlanBindCount
	if sample.statement.IsSingleUse {
		bindCount = 1
	}
	sample.forms = map[int][]pool.WarmUpStep{shardMap.Move.Target.ID: nil}
	rangeCount := shardMap.Move.Target.CountRanges()
	for _, moved := range []shardmap.RangeSet{
		shardmap.NewRangeSet(rangeCount, shardMap.Move.Target.ListAllRanges()...), shardmap.NewRangeSet(rangeCount),
		shardmap.NewAlternatingRangeSet(rangeCount, 0), shardmap.NewAlternatingRangeSet(rangeCount, 1),
	} {
		staged := shardMap.WithMovedRanges(moved.Intersect(shardMap.Move.Target.GetAssignedRanges()))
		tentative := sample.request
		tentative.Lookups, tentative.Probes = warmUpLookup{}, warmUpLookup{}
		// A probe rarely needs its ordinary route.
		if route := sample.addForms(staged, tentative, bindCount); !route.IsProbe {
			sample.addForms(staged, sample.request, bindCount)
		}
	}
}

// addForms adds the forms of the route of request under shardMap, and returns that route.
func (sample *statementSample) addForms(shardMap *shardmap.Map, request sqlroute.Request, bindCount int) *sqlroute.Route {
	route := &sqlroute.Route{}
	if sample.plan.Route(shardMap, &request, route) != nil || route.RowTargets != nil {
		return route
	}
	for _, target := range route.Targets {
		layoutID := shardMap.FindLayout(target.Shard).ID
		if slices.ContainsFunc(sample.forms[layoutID], func(step pool.WarmUpStep) bool { return step.Statement.SQL == target.SQL }) {
			continue
		}
		step := pool.WarmUpStep{Statement: sample.statement, Arguments: &pgwire.Arguments{}, BindCount: bindCount}
		step.Statement.SQL = target.SQL
		fenceValues := &fenceArguments{}
		fenceValues.encodeValues(shardMap.Epoch, &target.Destination)
		appendShardArguments(step.Arguments, &pgwire.Arguments{Values: sample.request.Values, Formats: sample.request.Formats}, fenceValues, route)
		sample.forms[layoutID] = append(sample.forms[layoutID], step)
	}
	return route
}

// warmUpLookup gives a sample the route of a value whose rows are in the first range.
type warmUpLookup struct{}

// FindRanges implements sqlroute.LookupResolver.
func (warmUpLookup) FindRanges(layout *shardmap.Layout, _ []int64, _ bool) shardmap.RangeSet {
	return shardmap.NewRangeSet(layout.CountRanges(), 0)
}

// SelectProbe implements sqlroute.ProbeSelector. Between cuts, the last candidate is the new shard.
func (warmUpLookup) SelectProbe(_ *sqlroute.Route, candidates []shardmap.Destination) int {
	return len(candidates) - 1
}

func (r *router) runWarmUp(ctx context.Context) {
	var lastMovedCount int
	var lastCutTime time.Time
	for lastHalvingTime := time.Now(); timeutil.Sleep(ctx, warmUpInterval) == nil; {
		shardMap, halvesCounts := r.View.GetState().Map, time.Since(lastHalvingTime) > sampleHalfLife
		if shardMap == nil {
			continue
		}
		if halvesCounts {
			lastHalvingTime = time.Now()
		}
		samples := r.samples.listFrequentSamples(shardMap, halvesCounts)
		if !canWarmUp(shardMap) {
			continue
		}
		move := shardMap.Move
		if movedCount := move.CountMovedRanges(); movedCount != lastMovedCount {
			lastMovedCount, lastCutTime = movedCount, time.Now()
		}
		if time.Since(lastCutTime) < warmUpDelayAfterCut {
			continue
		}
		if !move.IsFullyMoved() {
			r.warmUpSamples(ctx, shardMap, move.Target, samples)
		}
		if lastMovedCount > 0 {
			r.warmUpSamples(ctx, shardMap, move.Target.BuildSourceLayout(shardMap.Current), samples)
		}
	}
}

// warmUpSamples survives a panic in the routing of a sample, which computeForms does not route again.
func (r *router) warmUpSamples(ctx context.Context, shardMap *shardmap.Map, layout *shardmap.Layout, samples []*statementSample) {
	recovery.Run(r.Logger, "warm-up", func() { r.warmUpLayout(ctx, layout, listWarmUpSteps(shardMap, layout, samples)) })
}

// canWarmUp is false while a cut needs the CPU, and during a migration.
func canWarmUp(shardMap *shardmap.Map) bool {
	move := shardMap.Move
	return move.IsFencedByRange() && move.Cut == nil && !shardMap.IsSchemaChanging()
}

// listWarmUpSteps returns the steps for the shards of layout. The keys have no shard.
func listWarmUpSteps(shardMap *shardmap.Map, layout *shardmap.Layout, samples []*statementSample) map[pool.Request][]pool.WarmUpStep {
	steps, statementCount := map[pool.Request][]pool.WarmUpStep{}, 0
	for _, sample := range samples {
		// Until this phase the new shards gain indexes and statistics, each of which invalidates the plans.
		if _, isComputed := sample.forms[shardMap.Move.Target.ID]; !isComputed && shardMap.Move.Phase == shardmap.PhaseStreaming {
			sample.computeForms(shardMap)
		}
		if statementCount += len(sample.forms[layout.ID]); statementCount > maxWarmUpStatementCount {
			break
		}
		request := pool.Request{User: sample.key.user, SettingsSQL: sample.key.settingsSQL}
		if steps[request] == nil {
			steps[request] = []pool.WarmUpStep{newExecutedStep(pool.Statement{SQL: warmUpSQL, IsSingleUse: true})}
		}
		if sample.objectCheck.SQL != "" && len(sample.forms[layout.ID]) > 0 { // The pool skips duplicate steps.
			steps[request] = append(steps[request], newExecutedStep(sample.objectCheck))
		}
		steps[request] = append(steps[request], sample.forms[layout.ID]...)
	}
	return steps
}

func newExecutedStep(statement pool.Statement) pool.WarmUpStep {
	return pool.WarmUpStep{Statement: statement, Arguments: &pgwire.Arguments{}, BindCount: 1, IsExecuted: true}
}

func (r *router) warmUpLayout(ctx context.Context, layout *shardmap.Layout, steps map[pool.Request][]pool.WarmUpStep) {
	var group errgroup.Group
	group.SetLimit(1 + (len(layout.Shards)-1)/shardsPerWarmUpWorker)
	for _, shard := range layout.Shards {
		group.Go(func() error {
			recovery.Run(r.Logger, "warm-up", func() {
				for request, requestSteps := range steps {
					if request.Shard = shard; canWarmUp(r.View.GetState().Map) && !r.pool.IsUnresponsive(shard) {
						r.pool.WarmUp(request, requestSteps)
						r.preloadOIDMap(ctx, request)
					}
				}
			})
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// preloadOIDMap keeps each of the first requests to a shard from reading its catalog.
func (r *router) preloadOIDMap(ctx context.Context, request pool.Request) {
	if _, isCached := r.oidMaps.Load(request.Shard); isCached {
		return
	}
	if connection, err := r.pool.Acquire(ctx, request); err == nil {
		defer connection.Release()
		_, _ = r.readOIDMap(request.Shard, connection) // A request repeats it after a failure.
	}
}
