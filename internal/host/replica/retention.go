package replica

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/sizing"
)

const diskCheckInterval = 5 * time.Second

// limitDiskUsage bounds the WAL and the log of each instance until ctx ends.
func (m *Manager) limitDiskUsage(ctx context.Context) {
	for timeutil.Sleep(ctx, diskCheckInterval) == nil {
		m.divideRetention()
		for _, running := range m.listReplicas() {
			if err := running.instance.RotateLog(); err != nil {
				running.logger.Warn("cannot rotate the log of the instance", "error", err)
			}
		}
	}
}

func (m *Manager) listReplicas() []*replica {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.replicas))
}

// divideRetention sets the retentionBytes of every replica.
func (m *Manager) divideRetention() {
	freeBytes, diskBytes, err := fileutil.MeasureFileSystem(m.Node.GetDirectory())
	if err != nil {
		m.Logger.Warn("cannot size the WAL retention", "error", err)
		return
	}
	replicas, agentCount := m.listReplicas(), 1
	if m.Node.IsSingleMachine {
		agentCount = len(m.Node.Hosts)
	}
	usages := make([]sizing.WALUsage, len(replicas))
	for index, running := range replicas {
		usages[index].UsedBytes, usages[index].RetentionBytes = running.instance.MeasureWALBytes(), running.settings.retentionBytes.Load()
	}
	for index, limit := range sizing.DivideRetention(freeBytes, diskBytes, agentCount, usages) {
		replicas[index].settings.retentionBytes.Store(limit)
	}
}
