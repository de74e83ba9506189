package mover

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// buildSampleInterval spaces the samples of the run queue, so that each includes the build that began last.
	buildSampleInterval = 20 * time.Millisecond
	// buildSampleCount is the number of consecutive samples that must show idle cores.
	buildSampleCount = 3
	// minBuildTimeout doubles with each running build. It lets others pass a stalled build on a machine that stays busy.
	minBuildTimeout, maxBuildTimeout = 2 * time.Second, time.Minute
)

// buildGate admits the index builds and validations of a host's new shards while half of the machine's cores are idle.
// Such a statement cannot be paced once it runs. See journal/decisions/index-build-admission.md.
type buildGate struct {
	// turn is held by the one caller that samples.
	turn         *semaphore.Weighted
	runningCount atomic.Int32
	// finished has an element after a build has ended, so that short statements need not wait for a sample.
	finished chan struct{}
}

func newBuildGate() *buildGate {
	return &buildGate{turn: semaphore.NewWeighted(1), finished: make(chan struct{}, 1)}
}

// admitBuild returns when a build may begin. The caller calls finish after it.
func (g *buildGate) admitBuild(ctx context.Context, hasIdleCores func() bool) (finish func(), err error) {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer g.turn.Release(1)
	for startTime, idleCount := time.Now(), 0; idleCount < buildSampleCount; {
		runningCount := g.runningCount.Load()
		if runningCount == 0 || time.Since(startTime) >= min(minBuildTimeout<<min(runningCount-1, 16), maxBuildTimeout) {
			break
		}
		select {
		case <-time.After(buildSampleInterval):
			idleCount++
		case <-g.finished:
			idleCount = buildSampleCount
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if !hasIdleCores() {
			idleCount = 0
		}
	}
	g.runningCount.Add(1)
	return g.finishBuild, nil
}

func (g *buildGate) finishBuild() {
	g.runningCount.Add(-1)
	select {
	case g.finished <- struct{}{}:
	default:
	}
}

// hasIdleCores is true if the run queue cannot be read.
func hasIdleCores() bool {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return true
	}
	stat, _ := system.Stat()
	return stat.ProcessesRunning <= uint64(len(stat.CPU)/2) //nolint:gosec // A core count is positive.
}

// admitBuild is applier.Options.AdmitBuild. Only a managed shard on a host with serving replicas waits.
func (a *shardAccess) admitBuild(ctx context.Context) (finish func(), err error) {
	state := a.mover.Shuffle.View.GetState()
	hasReplicaHere := func(shard string) bool {
		group := state.Groups[shard]
		return group != nil && group.Attachment == nil &&
			slices.ContainsFunc(group.Replicas, func(replica shardmap.Replica) bool { return replica.Host == a.mover.Host })
	}
	if !hasReplicaHere(a.shard) || !slices.ContainsFunc(state.Map.Current.Shards, hasReplicaHere) {
		return func() {}, nil
	}
	return a.mover.builds.admitBuild(ctx, hasIdleCores)
}
