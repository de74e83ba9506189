package workflow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/pgsoftware"
	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// CreatePlan checks a move and chooses its layout. It changes nothing.
func (w *Workflow) CreatePlan(ctx context.Context, request preflight.Request) (*preflight.Plan, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	if state.Map.IsDetached {
		return nil, errDetached
	}
	if state.Map.Move != nil {
		return nil, refuseSecondMove(state.Map.Move)
	}
	if err := checkHosts(state, request); err != nil {
		return nil, err
	}
	if request.Partial != nil && request.Partial.Tenant != nil {
		d, tenant := &driver{Workflow: w}, request.Partial.Tenant
		defer d.connections.CloseConnections(ctx)
		if tenant.Interval, err = d.computeTenantInterval(ctx, state.Map, state.Map.Current, tenant.Value); err != nil {
			return nil, err
		}
	}
	plan, err := w.planInTerms(ctx, state, request)
	if _, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
		return nil, w.confirmRefusal(ctx, state.Map, err)
	}
	return plan, err
}

// planInTerms returns neither a plan nor a refusal that is based on a deposed primary.
func (w *Workflow) planInTerms(ctx context.Context, state *shardmap.State, request preflight.Request) (plan *preflight.Plan, err error) {
	groups := make([]*shardmap.Group, len(state.Map.Current.Shards))
	for shardIndex, shard := range state.Map.Current.Shards {
		if groups[shardIndex], err = state.FindGroup(shard); err != nil {
			return nil, err
		}
	}
	err = w.Shuffle.View.RunInTerms(ctx, groups, func(ctx context.Context) (err error) {
		plan, err = w.runPlanChecks(ctx, state, request)
		return err
	})
	newest, termErr := w.loadState(ctx) // The view can be stale.
	if termErr == nil {
		termErr = newest.CheckPrimaries(groups...)
	}
	if err := cmp.Or(termErr, err); err != nil {
		return nil, err
	}
	return plan, nil
}

func (w *Workflow) runPlanChecks(ctx context.Context, state *shardmap.State, request preflight.Request) (*preflight.Plan, error) {
	plan, err := preflight.CreatePlan(ctx, w.Connector, state, request)
	var required pgsoftware.Software
	if err == nil {
		required, err = w.checkSourceSoftware(ctx, state, request)
	}
	if err == nil {
		err = w.checkServers(ctx, state, request, plan)
	}
	if err == nil {
		err = w.checkWidth(ctx, state, plan)
	}
	if err == nil {
		err = w.checkCapacity(ctx, state, request, plan)
	}
	if err == nil {
		err = w.checkTargetSoftware(ctx, state, plan, required)
	}
	if err == nil {
		err = w.checkTraffic(ctx, request, plan)
	}
	if err == nil {
		err = w.checkPlanAssumptions(ctx, state, plan)
	}
	return plan, err
}

func checkHosts(state *shardmap.State, request preflight.Request) error {
	if len(request.Hosts) == 0 {
		return nil
	}
	if request.Targets != nil {
		return newRefusalError("--hosts applies only to shards that agents create; omit it, or omit --targets and --target")
	}
	if err := state.ValidateHosts(request.Hosts, state.Settings.ReplicaCount); err != nil {
		return RefusedError{err}
	}
	return nil
}

// confirmRefusal returns a retryable error instead of refusal if a migration overlapped
// the planning under planned, because the shards commit a migration one after another.
func (w *Workflow) confirmRefusal(ctx context.Context, planned *shardmap.Map, refusal error) error {
	newest, err := w.loadState(ctx)
	if err != nil {
		return err
	}
	if err := checkNoMigrationSince(planned, newest.Map); err != nil {
		return err
	}
	return RefusedError{refusal}
}

// StartMove begins the move of request. It returns a nil plan if that move is already running.
func (w *Workflow) StartMove(ctx context.Context, seenEpoch int64, request preflight.Request) (*preflight.Plan, error) {
	state, err := w.loadState(ctx)
	if err == nil && state.Map.Move == nil && !state.Map.IsDetached {
		defer w.holdMigrations(ctx, state.Map)()
		state, err = w.loadState(ctx)
	}
	if err != nil {
		return nil, err
	}
	if move := state.Map.Move; move != nil && !isEnding(move) &&
		len(move.Target.Shards) == request.ShardCount && request.Partial.IsRequestOf(move.Target) &&
		(request.Partial != nil || slices.Equal(move.Target.KeyColumns, request.KeyColumns)) {
		if err := checkRepeatedStart(state, request); err != nil {
			return nil, newRefusalError("%w: %w", err, refuseSecondMove(move))
		}
		return nil, nil
	}
	plan, err := w.CreatePlan(ctx, request)
	if err == nil {
		err = w.acceptSequencesOfSingleShard(ctx, state, plan.Sequences)
	}
	if err != nil {
		return nil, err
	}
	err = w.recordCommand(ctx, seenEpoch, func(shardMap *shardmap.Map) error {
		if shardMap.LastLayoutID+1 != plan.Target.ID {
			return errors.New("another move was started during the planning")
		}
		if err := checkNoMigrationSince(state.Map, shardMap); err != nil {
			return err
		}
		if shardMap.IsDetached {
			return errDetached
		}
		if request.Targets != nil {
			shardMap.Roles = plan.Roles
		}
		rangeCount := plan.Target.CountRanges()
		shardMap.LastLayoutID, shardMap.Tables, shardMap.Sequences = plan.Target.ID, plan.Tables, plan.Sequences
		shardMap.CheckedCode = plan.CheckedCode
		shardMap.Current.TableKeys = plan.CurrentTableKeys
		shardMap.Move = &shardmap.Move{
			Target: plan.Target, AttachedGroups: plan.AttachedGroups, ReplicaLimits: plan.ReplicaLimits,
			Moved: shardmap.NewRangeSet(rangeCount), EverMoved: shardmap.NewRangeSet(rangeCount),
			SchemaSum: plan.SchemaSum, EstimatedBytes: plan.EstimatedBytes, Prediction: plan.Summarize(),
			SingleCutReasons: plan.SingleCutReasons, EarlierMajorVersion: plan.EarlierMajorVersion,
			PhaseStartTimes: map[shardmap.Phase]time.Time{},
		}
		setPhase(shardMap, shardmap.PhaseProvisioning)
		return nil
	})
	if err == nil {
		w.recordPlan(ctx, plan)
	}
	return plan, err
}

func refuseSecondMove(move *shardmap.Move) error {
	return newRefusalError("a move to %d shards on (%s) is in phase %s; finish it with `pgrekey reshard retire` or "+
		"`pgrekey reshard abort` first",
		len(move.Target.Shards), strings.Join(move.Target.KeyColumns, ", "), move.Phase)
}
