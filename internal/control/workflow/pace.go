package workflow

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

const (
	// paceTimeout keeps a silent agent from delaying the rates of the others.
	paceTimeout = 3 * throttle.Interval
	// idlePaceInterval is how soon a copy that the map does not announce, such as after a lost slot, leaves the floor.
	idlePaceInterval = time.Second
)

func needsPacing(state *shardmap.State) bool {
	if state.Map == nil || !state.Map.Move.IsFencedByRange() {
		return false
	}
	limits := state.Map.Throttle.WithDefaults()
	return limits.MinRate < limits.MaxRate
}

// expectsPacedWork reports whether the map announces a backfill or a verification.
func expectsPacedWork(state *shardmap.State) bool {
	move := state.Map.Move
	return move != nil && (move.Phase == shardmap.PhaseCopying && !move.IsPaused || move.Request != nil && !move.Request.IsDone)
}

// paceHosts runs the feedback loop of the backfill and the verification until ctx ends. Without it the agents run at the floor.
func (w *Workflow) paceHosts(ctx context.Context) {
	var controller *throttle.Controller
	var samples map[string]throttle.Sample
	var targets map[string]throttle.ProbeTarget
	for layoutID := 0; ; {
		state, err := w.Shuffle.View.WaitUntil(ctx, needsPacing)
		if err != nil || ctx.Err() != nil {
			return
		}
		if layoutID != state.Map.Move.Target.ID {
			layoutID, controller, samples = state.Map.Move.Target.ID, throttle.NewController(), nil
		}
		startTime, hosts := time.Now(), slices.Sorted(maps.Keys(state.Hosts))
		samples, targets = w.runPaceInterval(ctx, state, hosts, controller.AssignRates(state.Map.Throttle, samples, hosts), targets)
		_ = timeutil.Sleep(ctx, throttle.Interval-time.Since(startTime)) // Every call may have failed at once.
		if targets == nil {
			w.Shuffle.View.WaitWithTimeout(ctx, idlePaceInterval, expectsPacedWork)
		}
	}
}

// runPaceInterval returns the samples of the hosts that answer, and the next targets. Those are nil if no host has paced work.
func (w *Workflow) runPaceInterval(ctx context.Context, state *shardmap.State, hosts []string,
	rates map[string]float64, targets map[string]throttle.ProbeTarget,
) (map[string]throttle.Sample, map[string]throttle.ProbeTarget) {
	ctx, cancel := context.WithTimeout(ctx, paceTimeout)
	defer cancel()
	reports := callAgents(ctx, w, state, hosts,
		func(ctx context.Context, host string, agent moverpb.MoverClient) (*moverpb.PaceReport, error) {
			return agent.RunPaceInterval(ctx, &moverpb.PaceRequest{BytesPerSecond: rates[host], ProbedShard: targets[host].Shard})
		})
	// The host that scans a standby has to keep up with the changes that the primary's host sends.
	inboxRates := map[string]float64{}
	for _, group := range state.Groups {
		for _, replica := range group.Replicas {
			inboxRates[replica.Host] = max(inboxRates[replica.Host], reports[group.GetAgentHost()].GetInboxBytesPerSecond())
		}
	}
	samples, machineIDs := map[string]throttle.Sample{}, map[string]string{}
	var scanningHosts []string
	for host, report := range reports {
		machineIDs[host] = report.GetMachineId()
		if report.GetIsBusy() {
			scanningHosts = slices.Concat(scanningHosts, []string{host}, report.GetExtraHosts())
		}
		sample := throttle.Sample{
			// A margin that the operator has set always applies.
			IsIsolated: targets[host].IsIsolated && state.Map.Throttle.LatencyMargin == 0, IsIdle: !report.GetIsBusy(),
			SentRate: report.GetSentBytesPerSecond(), InboxRate: max(report.GetInboxBytesPerSecond(), inboxRates[host]),
			RemainingBytes: report.GetRemainingBytes(),
		}
		for _, nanoseconds := range report.GetCommitNanoseconds() {
			sample.Latencies = append(sample.Latencies, time.Duration(nanoseconds))
		}
		samples[host] = sample
	}
	if scanningHosts == nil {
		return samples, nil
	}
	return samples, throttle.ChooseProbeTargets(state, machineIDs, scanningHosts)
}
