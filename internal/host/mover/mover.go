// Package mover is an agent's part of a move. For every shard of the move whose
// primary is on the host, or that is attached and assigned to it, it runs the reader, the applier,
// the verifier and a watchdog. It also scans the standbys on the host.
package mover

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/backfill"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/datapath/verify"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// Store is the durable shared state.
type Store interface {
	shardmap.MapStore
	// LoadState is a linearizable read.
	LoadState(ctx context.Context) (*shardmap.State, error)
}

// Options configures a Mover.
type Options struct {
	// Host is the shardmap.Host.Name of the agent.
	Host string
	// DataDirectory has the host's instances, and the spill files of its backfills.
	DataDirectory string
	// MemoryBytes is the memory of the host's machine, or 0 if other hosts share it.
	MemoryBytes int64
	// RaisesWalsenderPriority is true if the host has a machine of its own.
	RaisesWalsenderPriority bool
	Store                   Store
	Shuffle                 *shuffle.Client
	Connector               *postgres.Connector
	Logger                  *slog.Logger
}

// Mover keeps the host's workers in step with the map.
type Mover struct {
	Options
	// scanBudget bounds the memory of the backfills, and digestBudget that of the verifications, which can wait for them.
	scanBudget   *backfill.Budget
	digestBudget *semaphore.Weighted
	// scanJobs has each running *scanJob as a key.
	scanJobs      sync.Map
	applierStarts startSignals
	pacer         *pacer
	pacerMeter    throttle.Meter
	prober        commitProber
	builds        *buildGate
	// diskLevel is the host's shardmap.DiskLevel during a move.
	diskLevel atomic.Int32
	// busyMillicores is the result of watchCores.
	busyMillicores atomic.Int64

	mutex sync.Mutex
	// shards is by shard name.
	shards map[string]*shardWorkers
	// epoch is that of the map with which shards was last reconciled.
	epoch int64
}

// New returns a Mover whose services are registered with server.
func New(options Options, server grpc.ServiceRegistrar) *Mover {
	m := &Mover{
		Options: options, pacer: newPacer(), builds: newBuildGate(), shards: map[string]*shardWorkers{},
		scanBudget: backfill.NewBudget(options.MemoryBytes, options.DataDirectory), digestBudget: semaphore.NewWeighted(verify.BudgetBytes),
	}
	shufflepb.RegisterShuffleServer(server, &shuffleServer{mover: m})
	moverpb.RegisterMoverServer(server, &moverServer{mover: m})
	return m
}

// Run returns when ctx has ended and every worker has stopped.
func (m *Mover) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	watchers.Go(func() { cutover.AbortOverdueCuts(ctx, m.Shuffle.View, m.Store, m.Logger) })
	watchers.Go(func() { m.dropEndedSlots(ctx) })
	watchers.Go(func() { m.keepSpareSlots(ctx) })
	watchers.Go(func() { m.watchDisk(ctx) })
	watchers.Go(func() { m.watchCores(ctx) })
	defer watchers.Wait()
	defer m.reconcileShards(ctx, &shardmap.State{})
	for {
		state, replaced := m.Shuffle.View.WatchState()
		m.pacer.failovers.RecordGroups(time.Now(), state.Groups)
		m.reconcileShards(ctx, state)
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

// reconcileShards stops the workers that state does not require, and then starts the missing ones.
func (m *Mover) reconcileShards(ctx context.Context, state *shardmap.State) {
	required := m.listAssignments(state)
	var stopping sync.WaitGroup
	for shard, workers := range m.shards { // Only this goroutine writes m.shards.
		stopping.Go(func() { workers.stopUnassigned(required[shard]) })
	}
	stopping.Wait()

	m.mutex.Lock()
	defer m.mutex.Unlock()
	for shard, workers := range m.shards {
		if workers.primary != required[shard].primary {
			delete(m.shards, shard)
		}
	}
	streamCount := 0
	for shard := range required {
		if !state.Map.Move.IsUnaffected(shard) {
			streamCount++
		}
	}
	for shard, next := range required {
		if m.shards[shard] == nil {
			m.shards[shard] = &shardWorkers{shardAccess: newShardAccess(m, state, shard), primary: next.primary}
		}
		m.shards[shard].startAssigned(ctx, next, streamCount, state.Map.Epoch)
	}
	if state.Map != nil {
		m.epoch = state.Map.Epoch
	}
}

// listAssignments returns, by shard name, what the host must run.
func (m *Mover) listAssignments(state *shardmap.State) map[string]assignment {
	if state.Map == nil || state.Map.Move == nil {
		return nil
	}
	move, assignments := state.Map.Move, map[string]assignment{}
	var purgedShards []string
	if move.Phase == shardmap.PhasePurging {
		purgedShards = move.Target.ListServingSources()
	}
	for shard, group := range state.Groups {
		if !m.isHostOf(group) || state.Map.FindLayout(shard) == nil {
			continue
		}
		hasOutgoing, hasIncoming := state.Map.FindStreams(shard)
		next := assignment{
			primary: primaryKey{
				layoutID: move.Target.ID, term: group.Term, replicaIndex: group.PrimaryIndex, schemaVersion: state.Map.SchemaVersion,
			},
			hasReader: hasOutgoing && !move.AreStreamsStopped(), hasApplier: hasIncoming && !move.AreStreamsStopped(),
			minGeneration: move.MinGenerations[shard],
			hasVerifier:   (hasOutgoing || hasIncoming) && !move.AreStreamsStopped(),
		}
		if slices.Contains(purgedShards, shard) {
			next.purgeEpoch = move.PhaseEpoch
		}
		if running := state.Map.GetVerification(); running != nil && !slices.Contains(running.OmittedShards, shard) {
			next.verification = verificationKey{id: running.ID, step: running.Step}
		}
		assignments[shard] = next
	}
	return assignments
}

// isHostOf reports whether the host runs the workers of group. During an election
// the term is already the successor's, so the deposed primary must not use it.
func (m *Mover) isHostOf(group *shardmap.Group) bool {
	return group.HasPrimary() && group.GetAgentHost() == m.Host
}

func (m *Mover) findWorkers(shard string) *shardWorkers {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.shards[shard]
}
