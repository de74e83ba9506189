package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/cluster/latency"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
)

const (
	overviewPath        = "/v1/overview"
	overviewActionCount = 8
	// flowIntervalPerShard spaces the measurements of the flow, each of which opens one connection to every new shard.
	flowIntervalPerShard = 100 * time.Millisecond
	// maxFlowDelay is how much longer than that interval an incomplete measurement is shown.
	maxFlowDelay = 30 * time.Second
)

// Overview is what the console shows. Its parts other than Cluster belong to the running move or, without one, to the last.
type Overview struct {
	Time time.Time `json:"time"`
	workflow.Snapshot
	Cluster *health.Report `json:"cluster"`
	// Plan and Flow are nil if unknown.
	Plan *eventlog.Plan `json:"plan"`
	Flow *workflow.Flow `json:"flow"`
	// Latencies is oldest first, and the other lists are newest first.
	Latencies     []latency.Sample        `json:"latencies"`
	Cuts          []eventlog.Cut          `json:"cuts"`
	Verifications []eventlog.Verification `json:"verifications"`
	Actions       []eventlog.Action       `json:"actions"`
}

// GetOverview returns the data of the console.
func (c *Client) GetOverview(ctx context.Context) (overview *Overview, err error) {
	err = c.retryCall(ctx, func() error { return c.postJSON(ctx, overviewPath, attemptTimeout, command[struct{}]{}, &overview) })
	return overview, err
}

type overviewBuilder struct {
	workflow *workflow.Workflow
	history  *latency.History
	// flow is the last result of workflow.MeasureFlow that was not nil.
	flow atomic.Pointer[workflow.Flow]
	// isMeasuring is true during a measurement of the flow, and the interval after it.
	isMeasuring atomic.Bool
}

func (b *overviewBuilder) buildOverview(ctx context.Context, _ int64, _ struct{}) (*Overview, error) {
	snapshot, err := b.workflow.GetSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	store, layoutID := b.workflow.Store, snapshot.Status.LayoutID
	plans, planErr := eventlog.Plans.ListRecords(ctx, store, 1)
	cuts, cutErr := eventlog.Cuts.ListRecords(ctx, store, 0)
	verifications, verificationErr := eventlog.Verifications.ListRecords(ctx, store, 0)
	actions, actionErr := eventlog.ListActions(ctx, store, overviewActionCount)
	cluster, healthErr := b.workflow.GetHealth(ctx)
	overview := &Overview{
		Time: time.Now(), Snapshot: *snapshot, Flow: b.getFlow(ctx, snapshot.Status), Latencies: b.history.ListSamples(),
		Cluster: cluster, Actions: selectActionsOfMove(actions, snapshot.StartTime),
		Cuts: slices.DeleteFunc(cuts, func(cut eventlog.Cut) bool { return cut.LayoutID != layoutID }),
		Verifications: slices.DeleteFunc(verifications, func(verification eventlog.Verification) bool {
			return verification.LayoutID != layoutID
		}),
	}
	if len(plans) > 0 && plans[0].LayoutID == layoutID {
		overview.Plan = &plans[0]
	}
	return overview, errors.Join(planErr, cutErr, verificationErr, actionErr, healthErr)
}

// selectActionsOfMove returns actions, which is newest first, back to the command that started a move at startTime.
func selectActionsOfMove(actions []eventlog.Action, startTime time.Time) []eventlog.Action {
	for index, action := range actions {
		if !action.Time.After(startTime) && strings.HasPrefix(action.Command, "reshard start") {
			return actions[:index+1]
		}
	}
	return actions
}

// getFlow returns the last measurement, and starts the next in the background. So the
// shards get no query while no console is open, and no more from many consoles than from one.
func (b *overviewBuilder) getFlow(ctx context.Context, status *workflow.Status) *workflow.Flow {
	flow, interval := b.flow.Load(), time.Duration(status.ShardCount)*flowIntervalPerShard
	if flow != nil && (flow.LayoutID != status.LayoutID || !flow.IsFinal && time.Since(flow.Time) > interval+maxFlowDelay) {
		flow = nil
	}
	if (flow == nil || !flow.IsFinal) && b.isMeasuring.CompareAndSwap(false, true) {
		go func() {
			defer b.isMeasuring.Store(false)
			if measured := b.workflow.MeasureFlow(context.WithoutCancel(ctx)); measured != nil {
				b.flow.Store(measured)
				time.Sleep(interval)
			}
		}()
	}
	return flow
}
