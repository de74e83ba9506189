package workflow

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/assumption"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	// planCheckTimeout bounds the part of the check that a plan runs.
	planCheckTimeout = 5 * time.Second
	// maxQuotedViolationCount is the number of violations in the error of a request.
	maxQuotedViolationCount = 10

	violationRemedy = "change or delete one row of each pair through a router"
)

// needsAssumptionCheck reports whether a move with assumed constraints has streams, and has not begun its first cut.
func needsAssumptionCheck(shardMap *shardmap.Map) bool {
	move := shardMap.Move
	return move.IsFencedByRange() && move.EverMoved.CountRanges() == 0 && move.Cut == nil && !isEnding(move) &&
		len(assumption.ListConstraints(shardMap)) > 0
}

// requireAssumptions returns a step that runs next only if the check has passed for the request. assumptionTask runs that check.
func requireAssumptions(next step) step {
	return func(d *driver, ctx context.Context, shardMap *shardmap.Map) error {
		switch check, hasResult := shardMap.Move.AssumptionCheck, shardMap.HasAssumptionResult(); {
		case hasResult && len(check.Violations) == 0, !needsAssumptionCheck(shardMap):
			return next(d, ctx, shardMap)
		case hasResult:
			return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
				newest.Move.Request.IsDone, newest.Move.Request.Error = true, describeViolations(check.Violations, maxQuotedViolationCount)+
					"\n"+violationRemedy+" and repeat the command, or run `pgrekey reshard abort`"
			})
		case shardMap.Move.IsPaused:
			return errPaused
		case check.Error != "":
			return errors.New(check.Error)
		}
		d.Shuffle.View.WaitWithTimeout(ctx, retryInterval, func(state *shardmap.State) bool { return state.Map != shardMap })
		return waitingError{errors.New("the assumptions are being checked")}
	}
}

// describeViolations has a line for each of the first maxCount violations. It is empty if there is none.
func describeViolations(violations []string, maxCount int) string {
	if len(violations) == 0 {
		return ""
	}
	text := "rows violate --assume-unique or --assume-colocated:\n" + strings.Join(violations[:min(len(violations), maxCount)], "\n")
	if len(violations) > maxCount {
		text += fmt.Sprintf("\nand at least %d more, which `pgrekey reshard status --json` lists", len(violations)-maxCount)
	}
	return text
}

// checkPlanAssumptions refuses plan if it finds a violation within planCheckTimeout, and adds a warning if it does not finish.
func (w *Workflow) checkPlanAssumptions(ctx context.Context, state *shardmap.State, plan *preflight.Plan) error {
	ctx, cancel := context.WithTimeout(ctx, planCheckTimeout)
	defer cancel()
	var progress assumption.Progress
	checker := assumption.NewChecker(w.Connector, buildPlannedState(state, plan), &progress)
	defer checker.Close(ctx)
	var err error
	for err == nil && checker.CanScan() {
		err = checker.ScanChunk(ctx)
	}
	if len(progress.Violations) > 0 {
		refused := &refusal.Error{}
		for _, violation := range progress.Violations {
			refused.Problems = append(refused.Problems, refusal.Problem{Reason: violation.Description, Remedy: violationRemedy})
		}
		return refused
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("a plan reads them for at most %s", planCheckTimeout)
	}
	if summary := checker.BuildSummary(); err != nil {
		plan.Warnings = append(plan.Warnings, fmt.Sprintf("the rows satisfy %d of %d assumed constraints so far (%v); "+
			"the move checks all before its first cut", summary.CheckedCount, summary.ConstraintCount, err))
	}
	return nil
}

// buildPlannedState returns a shallow copy of state with the schema and the target of plan.
func buildPlannedState(state *shardmap.State, plan *preflight.Plan) *shardmap.State {
	planned, shardMap, current := *state, *state.Map, *state.Map.Current
	planned.Map, shardMap.Current, current.TableKeys = &shardMap, &current, plan.CurrentTableKeys
	shardMap.Tables, shardMap.Move = plan.Tables, &shardmap.Move{Target: plan.Target}
	return &planned
}
