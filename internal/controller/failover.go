package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/etcdstore"
	"github.com/pgrekey/pgrekey/internal/failover"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const (
	watermarkInterval = time.Second
	decisionInterval  = 50 * time.Millisecond
	// blockedLogDelay keeps the ordinary wait for votes out of the log.
	blockedLogDelay = 2 * time.Second
)

// failoverMonitor runs a failover.Decider for each replica group, and stores their watermarks.
type failoverMonitor struct {
	*controller
	mutex      sync.Mutex
	watermarks etcdstore.Watermarks
}

// runFailover monitors every replica group until ctx ends.
func (c *controller) runFailover(ctx context.Context) {
	monitor := &failoverMonitor{controller: c}
	if !monitor.storeWatermarks(ctx) {
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for timeutil.Sleep(ctx, watermarkInterval) == nil {
			monitor.storeWatermarks(ctx)
		}
	})
	isMonitored := map[string]bool{}
	_, _ = c.view.WaitUntil(ctx, func(state *shardmap.State) bool { // It returns when ctx ends.
		for name, group := range state.Groups {
			if !isMonitored[name] && len(group.Replicas) > 1 && group.TimelineStart.Timeline != 0 {
				isMonitored[name] = true
				tasks.Go(func() { monitor.monitorGroup(ctx, name) })
			}
		}
		return false
	})
}

// storeWatermarks merges the watermarks with those in etcd, and reports success.
func (m *failoverMonitor) storeWatermarks(ctx context.Context) bool {
	// The view of a new leader may lack groups, whose watermarks would then be removed.
	state, err := m.store.LoadState(ctx)
	if err != nil {
		return false
	}
	observed := etcdstore.Watermarks{}
	m.mutex.Lock()
	for name := range state.Groups {
		observed[name] = m.watermarks[name]
	}
	m.mutex.Unlock()
	stored, err := m.store.RaiseWatermarks(ctx, observed)
	if err != nil {
		if ctx.Err() == nil {
			m.logger.Error("cannot store the watermarks", "error", err)
		}
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.watermarks == nil {
		m.watermarks = maps.Clone(stored)
	}
	return true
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
	probes := make(chan replicaProbe, len(group.Replicas))
	for index := range group.Replicas {
		go m.probeReplica(ctx, state, group, index, probes)
	}
	m.mutex.Lock()
	decider := failover.NewDecider(len(group.Replicas), m.watermarks[group.Name])
	m.mutex.Unlock()
	ticker := time.NewTicker(decisionInterval)
	defer ticker.Stop()
	var blocked blockedElection
	for name, replicas := group.Name, group.Replicas; ; {
		state, replaced := m.view.WatchState()
		if group = state.Groups[name]; group == nil || !slices.Equal(group.Replicas, replicas) {
			return
		}
		decision := decider.Decide(time.Now(), group)
		if decision.Step != nil {
			m.applyDecision(ctx, group, decision)
		} else if blocked.shouldLog(decision.Reason) {
			m.logger.Warn("the election cannot finish", "shard", name, "term", group.Term, "reason", decision.Reason)
		}
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		case <-ticker.C:
		case probe := <-probes:
			decider.RecordProbe(probe.time, group, probe.replicaIndex, probe.Probe)
			m.mutex.Lock()
			m.watermarks[name] = decider.GetWatermark()
			m.mutex.Unlock()
		}
	}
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
