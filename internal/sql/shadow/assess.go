package shadow

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Assess returns the report of this router for a move through stages. planner must not serve clients.
func (r *Recorder) Assess(ctx context.Context, simulate Simulator, planner *sqlroute.Planner, stages Stages) (*Report, error) {
	report, windows := &Report{RouterCount: 1}, r.windows.Load()
	report.ObservedSeconds = time.Since(cmp.Or(windows[1], windows[0]).startTime).Seconds()
	var mutex sync.Mutex
	var tasks errgroup.Group
	tasks.SetLimit(max(1, runtime.GOMAXPROCS(0)/2)) // The other cores keep serving.
	for _, observed := range windows {
		if observed == nil {
			continue
		}
		report.UnassessedCount += observed.untrackedCount.Load()
		for index := range observed.slots {
			counted := observed.slots[index].Load()
			if counted == nil {
				continue
			}
			tasks.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				return recovery.Call(func() error {
					part := counted.assessTransactions(simulate, planner, stages, report.ObservedSeconds)
					mutex.Lock()
					defer mutex.Unlock()
					report.AddCounts(part)
					return nil
				})
			})
		}
	}
	err := tasks.Wait()
	report.MergeFindings()
	return report, err
}

// assessTransactions returns a finding for each sample that has one. Each sample stands for an equal share of the count.
func (c *counter) assessTransactions(simulate Simulator, planner *sqlroute.Planner, stages Stages, observedSeconds float64) *Report {
	c.mutex.Lock()
	samples := slices.DeleteFunc(slices.Clone(c.samples[:]), func(sample *Transaction) bool { return sample == nil })
	c.mutex.Unlock()
	count := c.count.Load()
	if len(samples) == 0 {
		return &Report{UnassessedCount: count}
	}
	report := &Report{}
	if samples[0].IsolationLevel == "" {
		report.StatementCount, report.StatementsPerSecond = count, float64(count)/observedSeconds
	}
	for _, sample := range samples {
		finding, outcomes := assessSample(simulate, planner, stages, sample)
		sampleRate := report.StatementsPerSecond / float64(len(samples))
		finding.CoreCount = sampleRate * outcomes.After.estimateCoreSeconds()
		report.CoreCountBefore += sampleRate * outcomes.Before.estimateCoreSeconds()
		report.CoreCountAfter += finding.CoreCount
		if finding.Effect != "" {
			finding.Fingerprint, finding.Count = c.hash, float64(count)/float64(len(samples))
			finding.PerSecond = finding.Count / observedSeconds
			report.Findings = append(report.Findings, finding)
		}
	}
	return report
}

func assessSample(simulate Simulator, planner *sqlroute.Planner, stages Stages, sample *Transaction) (Finding, Outcomes) {
	outcomes, isTransaction := stages.Simulate(simulate, planner, sample), sample.IsolationLevel != ""
	after := outcomes.After
	finding := Finding{
		IsolationLevel: sample.IsolationLevel, ShardCountBefore: len(outcomes.Before.Shards), ShardCountAfter: len(after.Shards),
		Refusal: cmp.Or(after.Refusal, outcomes.During.Refusal),
	}
	isRefusedAlone := func(statement Statement) bool {
		alone, _ := assessSample(simulate, planner, stages, &Transaction{Statements: []Statement{statement}})
		return alone.Effect.IsRefusal()
	}
	switch {
	// A statement that ran can be refused here without the move: it relied on a lookup, or the schema has changed since.
	case finding.Refusal != "" && outcomes.Before.Refusal != "" && !outcomes.Before.UsesLookup:
	case finding.Refusal != "" && isTransaction && slices.ContainsFunc(sample.Statements, isRefusedAlone): // That statement has the finding.
	case after.Refusal != "":
		finding.Effect = EffectRefused
	case finding.Refusal != "":
		finding.Effect = EffectRefusedDuringMove
	case after.RowMoveRefusal != "" && outcomes.Before.RowMoveRefusal == "" && !after.IsAtomicWrite:
		finding.Effect, finding.Refusal = EffectKeyChangeRefused, after.RowMoveRefusal
	case (after.UsesGather || outcomes.During.UsesGather) && !outcomes.Before.UsesGather && !isTransaction:
		finding.Effect = EffectGather
	case after.SearchedShardCount > 1 && !isTransaction && !after.IsAtomicWrite:
		finding.Effect, finding.ShardCountAfter = EffectKeySearch, after.SearchedShardCount
		finding.ShardCountBefore = max(finding.ShardCountBefore, outcomes.Before.SearchedShardCount)
	case len(after.Shards) < 2, isTransaction && len(sample.Statements) == 1:
	case isTransaction, after.IsAtomicWrite:
		finding.Effect = EffectSpansShards
	case after.UsesLookup:
		finding.Effect = EffectLookup
	default:
		finding.Effect = EffectFanOut
	}
	for _, fingerprint := range sample.listDistinctFingerprints(nil) {
		finding.Statements = append(finding.Statements, fingerprint.Text)
	}
	return finding, outcomes
}
