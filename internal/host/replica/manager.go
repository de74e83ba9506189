// Package replica keeps the PostgreSQL instances of one host in the state that their replica groups describe.
//
// One goroutine controls each instance, and it sees the terms of the group in
// ascending order. So an instance never attaches to a primary after voting to replace it.
package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// ShardsDirectoryName is the directory of a host that has one postgres.Instance.Directory for each shard.
const ShardsDirectoryName = "shards"

const cleanupInterval = time.Second

// Options are the dependencies of a Manager. Node names the host.
type Options struct {
	Node         *config.Node
	Store        *etcdstore.Store
	View         *shardmap.View
	Installation *postgres.Installation
	Connector    *postgres.Connector
	Logger       *slog.Logger
}

// Manager runs the replicas of one host.
type Manager struct {
	Options
	// copySlots limits the concurrent copies of data directories, which share the disk with the commits of serving shards.
	copySlots     *semaphore.Weighted
	templateMutex sync.Mutex
	hasTemplate   bool
	inventory     *inventory

	mutex    sync.Mutex
	replicas map[string]*replica
}

// NewManager returns a manager that does nothing until Run is called.
func NewManager(options Options) *Manager {
	return &Manager{
		Options: options, copySlots: semaphore.NewWeighted(int64(max(2, runtime.NumCPU()/16))),
		inventory: newInventory(options), replicas: map[string]*replica{},
	}
}

// Run manages the instances until ctx ends, and leaves them running.
func (m *Manager) Run(ctx context.Context) error {
	// A host without instances reports its free space too.
	if err := os.MkdirAll(m.Node.GetDirectory(), 0o755); err != nil { //nolint:gosec // The OS user of PostgreSQL must be able to enter it.
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.runCleanup(ctx) })
	tasks.Go(func() { m.endDeadClients(ctx) })
	tasks.Go(func() { m.limitDiskUsage(ctx) })
	tasks.Go(func() { m.evictBackfilledPages(ctx) })
	tasks.Go(func() { m.inventory.writeChanges(ctx) })
	_, err := m.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		m.inventory.recordGroups()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for name, group := range state.Groups {
			if member, index := group.FindMember(m.Node.Name); index >= 0 && m.replicas[name] == nil {
				created := newReplica(m, state, group, member, index)
				m.replicas[name] = created
				tasks.Go(func() { m.runReplica(ctx, created) })
			}
		}
		for name, running := range m.replicas {
			running.setGroup(state.Groups[name])
		}
		return false
	})
	return err
}

func (m *Manager) runReplica(ctx context.Context, running *replica) {
	archiveCtx, stopArchiving := context.WithCancel(ctx)
	var archiver sync.WaitGroup
	archiver.Go(func() { running.archive.archiveOrphans(archiveCtx, running.logger) })
	running.run(ctx)
	stopArchiving()
	archiver.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.replicas, running.shard)
}

// BuildReports returns the report of each replica, by shard.
func (m *Manager) BuildReports() map[string]clusterstatus.ReplicaReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports := map[string]clusterstatus.ReplicaReport{}
	for name, running := range m.replicas {
		reports[name] = running.buildReport()
	}
	return reports
}

// BuildInventory returns what a restore of the map needs from this host.
func (m *Manager) BuildInventory() maprestore.Inventory { return m.inventory.buildReport() }

func (m *Manager) getShardsDirectory() string {
	return filepath.Join(m.Node.GetDirectory(), ShardsDirectoryName)
}

func (m *Manager) newInstance(directory, address string) *postgres.Instance {
	return &postgres.Instance{
		Installation: m.Installation, Credentials: m.Node.Credentials, Directory: directory, Address: address,
		DirectLogins:    m.Node.Postgres.DirectLogins,
		ListCopiedRoles: func() []auth.Role { return cmp.Or(m.View.GetState().Map, &shardmap.Map{}).Roles },
	}
}

func (m *Manager) runCleanup(ctx context.Context) {
	for timeutil.Sleep(ctx, cleanupInterval) == nil {
		if err := m.deleteUnusedInstances(); err != nil {
			m.Logger.Error("cannot delete the instance of a deleted shard", "error", err)
		}
		m.inventory.removeObsoleteRecords()
	}
}

// deleteUnusedInstances deletes the instances whose groups have been deleted or have moved to other hosts.
func (m *Manager) deleteUnusedInstances() error {
	entries, err := os.ReadDir(m.getShardsDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// The state is read after the directory, so it has the group of every instance that was created there.
	for _, entry := range entries {
		m.mutex.Lock()
		isManaged := m.replicas[entry.Name()] != nil
		m.mutex.Unlock()
		if isManaged || !m.inventory.isDeletable(entry.Name()) {
			continue
		}
		instance := m.newInstance(filepath.Join(m.getShardsDirectory(), entry.Name()), "")
		if err := instance.Kill(); err != nil {
			return err
		}
		if err := os.RemoveAll(instance.Directory); err != nil {
			return err
		}
		m.Logger.Info("deleted the instance", "shard", entry.Name())
	}
	return err
}
