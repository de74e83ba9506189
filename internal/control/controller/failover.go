package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	watermarkInterval = time.Second
	decisionInterval  = 50 * time.Millisecond
	// blockedLogDelay keeps the ordinary wait for votes out of the log.
	blockedLogDelay = 2 * time.Second
)

// failoverMonitor runs a failover.Decider for each replica group. It runs on every
// controller, so that a new leader already knows of a silence that began under its predecessor.
type failoverMonitor struct {
	*controller
	mutex      sync.Mutex
	watermarks etcdstore.Watermarks
	// leaderCtx is nil unless this controller leads and watermarks includes the stored ones.
	leaderCtx context.Context
}

// runAsLeader stores the watermarks and lets the decisions take effect, until ctx ends.
func (m *failoverMonitor) runAsLeader(ctx context.Context) {
	defer m.setLeaderContext(nil) //nolint:staticcheck // nil is a value of the field, not a context to use.
	// A failover waits only for the read. A write would add the latency of the controllers' disks.
	for synchronize := m.loadWatermarks; ctx.Err() == nil; {
		if err := synchronize(ctx); err == nil {
			m.setLeaderContext(ctx)
			synchronize = m.storeWatermarks
		} else if ctx.Err() == nil {
			m.logger.Error("cannot store the watermarks", "error", err)
		}
		_ = timeutil.Sleep(ctx, watermarkInterval) // The loop's condition checks ctx.
	}
}

func (m *failoverMonitor) setLeaderContext(ctx context.Context) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leaderCtx = ctx
}

// exchangeWatermark merges the watermark of shard with that of decider, and returns leaderCtx.
func (m *failoverMonitor) exchangeWatermark(shard string, decider *failover.Decider) context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	decider.RaiseWatermark(m.watermarks[shard])
	m.watermarks[shard] = decider.GetWatermark()
	return m.leaderCtx
}

// monitorGroups monitors every replica group until ctx ends.
func (m *failoverMonitor) monitorGroups(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	isMonitored := map[string]bool{}
	_, _ = m.view.WaitUntil(ctx, func(state *shardmap.State) bool { // It returns when ctx ends.
		for name, group := range state.Groups {
			if !isMonitored[name] && len(group.Replicas) > 1 && group.TimelineStart.Timeline != 0 {
				isMonitored[name] = true
				tasks.Go(func() { m.monitorGroup(ctx, name) })
			}
		}
		return false
	})
}

// storeWatermarks merges the watermarks with those in etcd.
func (m *failoverMonitor) storeWatermarks(ctx context.Context) error {
	// The view of a new leader may lack groups, whose watermarks would then be removed.
	state, err := m.store.LoadState(ctx)
	if err != nil {
		return err
	}
	observed := etcdstore.Watermarks{}
	m.mutex.Lock()
	for name := range state.Groups {
		observed[name] = m.watermarks[name]
	}
	m.mutex.Unlock()
	stored, err := m.store.RaiseWatermarks(ctx, observed)
	m.mergeWatermarks(stored)
	return err
}

func (m *failoverMonitor) loadWatermarks(ctx context.Context) error {
	stored, err := m.store.LoadWatermarks(ctx)
	m.mergeWatermarks(stored)
	return err
}

func (m *failoverMonitor) mergeWatermarks(stored etcdstore.Watermarks) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, watermark := range stored {
		if watermark.Compare(m.watermarks[name]) > 0 {
			m.watermarks[name] = watermark
		}
	}
}

// monitorGroup returns when ctx ends or the group is deleted.
func (m *failoverMonitor) monitorGroup(ctx context.Context, name string) {
	for state := m.view.GetState(); state.Groups[name] != nil && ctx.Err() == nil; state = m.view.GetState() {
		m.monitorReplicas(ctx, state, state.Groups[name])
	}
}

// monitorReplicas also returns when a replica is replaced, whose probes say nothing about its successor.
func (m *failoverMonitor) monitorReplicas(ctx context.Context, state *shardmap.State, group *shardmap.Group) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prober, decider := startGroupProber(ctx, m.controller, state, group), failover.NewDecider(len(group.Replicas))
	var blocked blockedElection
	for name, replicas := group.Name, group.Replicas; ; {
		state, replaced := m.view.WatchState()
		if group = state.Groups[name]; group == nil || !slices.Equal(group.Replicas, replicas) {
			return
		}
		leaderCtx, interval := m.exchangeWatermark(name, decider), decisionInterval
		prober.selectRate(leaderCtx != nil, decider.GetAnswerTime(group.PrimaryIndex))
		decision := decider.Decide(time.Now(), group)
		if isProvisioning(state, group) {
			decision = decider.DecideForUnusedGroup(time.Now(), group, decision)
		}
		switch {
		case leaderCtx == nil:
			interval = failover.ProbeInterval
		case decision.Step != nil:
			m.applyDecision(leaderCtx, group, decision)
		case blocked.shouldLog(decision.Reason):
			m.logger.Warn("the election cannot finish", "shard", name, "term", group.Term, "reason", decision.Reason)
		}
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		case <-time.After(interval):
		case probe := <-prober.probes:
			if probe.isRefusal {
				decider.RecordRefusal(probe.time, probe.replicaIndex)
			} else {
				decider.RecordProbe(probe.time, group, probe.replicaIndex, probe.Probe)
			}
		}
	}
}

// isProvisioning reports whether nothing had been stored in group at the revision of state.
func isProvisioning(state *shardmap.State, group *shardmap.Group) bool {
	return state.Map != nil && state.Map.Move != nil && state.Map.Move.Phase == shardmap.PhaseProvisioning &&
		state.Map.Move.Target.ID == group.LayoutID
}

func (m *failoverMonitor) applyDecision(ctx context.Context, group *shardmap.Group, decision failover.Decision) {
	_, err := m.store.UpdateGroup(ctx, group.Name, decision.Step)
	if err == nil {
		m.logger.Info("failover step", "shard", group.Name, "term", group.Term, "reason", decision.Reason)
		// Deciding again on the same version would repeat the step.
		_, _ = m.view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Groups[group.Name] != group })
	} else if !errors.Is(err, failover.ErrObsolete) && ctx.Err() == nil {
		m.logger.Error("failover step failed", "shard", group.Name, "error", err)
	}
}

// blockedElection limits the log to one line for each reason that persists.
type blockedElection struct {
	reason    string
	startTime time.Time
	isLogged  bool
}

func (b *blockedElection) shouldLog(reason string) bool {
	if reason != b.reason {
		*b = blockedElection{reason: reason, startTime: time.Now()}
	}
	shouldLog := reason != "" && !b.isLogged && time.Since(b.startTime) > blockedLogDelay
	b.isLogged = b.isLogged || shouldLog
	return shouldLog
}
