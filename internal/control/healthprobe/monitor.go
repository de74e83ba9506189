// Package healthprobe makes the observations of package health. The leading controller runs it.
package healthprobe

import (
	"context"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	probeInterval = time.Second
	// probeTimeout is the time after which a server or a node counts as silent.
	probeTimeout = 3 * time.Second
)

// Store also changes a group by compare-and-set.
type Store interface {
	eventlog.Store
	UpdateGroup(ctx context.Context, name string, update func(*shardmap.Group) error) (*shardmap.Group, error)
}

// Monitor probes every server of the map's layouts, whether managed or attached.
type Monitor struct {
	Store     Store
	View      *shardmap.View
	Connector *postgres.Connector
	// ProbeNodes returns when ctx ends.
	ProbeNodes func(ctx context.Context) []health.Node
	Logger     *slog.Logger
}

// Run returns when ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	servers := &serverProber{connector: m.Connector}
	defer servers.closeConnections(ctx)
	for ctx.Err() == nil {
		if err := m.repeatProbes(ctx, servers); ctx.Err() == nil {
			m.Logger.Warn("cannot store the cluster's health", "error", err)
			_ = timeutil.Sleep(ctx, probeInterval) // The loop's condition checks ctx.
		}
	}
}

// repeatProbes continues from the stored observation, so it also reports a failover that preceded this leader.
func (m *Monitor) repeatProbes(ctx context.Context, servers *serverProber) error {
	stored, err := health.LoadObservation(ctx, m.Store)
	for ; err == nil; err = timeutil.Sleep(ctx, probeInterval) {
		state, err := m.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil })
		if err != nil {
			return err
		}
		next := m.observeCluster(ctx, state, servers)
		if time.Since(next.Time) > probeTimeout+probeInterval { // This process was paused, so the timeouts prove nothing.
			continue
		}
		for _, shard := range servers.positions.listRewoundShards(state) {
			if _, err := m.Store.UpdateGroup(ctx, shard, failover.RecordOldDisk(state.Groups[shard].Term)); err != nil {
				return err
			}
		}
		if err := servers.positions.storePositions(ctx, m.Store, state); err != nil {
			return err
		}
		events := next.CompareWith(stored)
		isUnchanged := reflect.DeepEqual(next.Shards, stored.Shards) && reflect.DeepEqual(next.Nodes, stored.Nodes)
		if isUnchanged && next.Time.Sub(stored.Time).Abs() < health.RenewalInterval {
			continue
		}
		if err := health.SaveObservation(ctx, m.Store, next, events); err != nil {
			return err
		}
		stored = next
	}
	return err
}

func (m *Monitor) observeCluster(ctx context.Context, state *shardmap.State, servers *serverProber) *health.Observation {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	observation := &health.Observation{Time: time.Now()}
	var nodeProbes sync.WaitGroup
	nodeProbes.Go(func() { observation.Nodes = m.ProbeNodes(ctx) })
	observation.Shards = servers.probeShards(ctx, state)
	nodeProbes.Wait()
	return observation
}
