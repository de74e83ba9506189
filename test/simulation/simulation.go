// Package simulation runs the decision code of elections, cuts and two-phase commit with simulated time, messages and disks.
//
// The real code is packages failover, replicastep, cutover and twophase. PostgreSQL, etcd, the streams and the loops that
// do I/O for those packages are models, so a fault in them needs the tests of package faults.
package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	replicaCount    = 3
	controllerCount = 3
)

var discardingLogger = slog.New(slog.DiscardHandler)

// Config determines a run completely.
type Config struct {
	Seed                         uint64
	OldShardCount, NewShardCount int
}

// Result describes a run.
type Result struct {
	// Violation is the first broken promise, or "".
	Violation string
	// Trace has the faults and the changes of the store, with their times.
	Trace []string
	// MaxWaits has the longest wait of a write under each time limit.
	MaxWaits      map[time.Duration]time.Duration
	TransferCount int
}

// cluster is the simulated state. Only tasks change it.
type cluster struct {
	*scheduler
	runCtx    context.Context
	endRun    context.CancelFunc
	startTime time.Time
	result    Result

	store       store
	shards      map[string]*shard
	shardNames  []string
	controllers []*controller
	// leader is nil while a fault affects a controller.
	leader *controller
	// router runs the transfers, and gets the faults.
	router *process

	keys                []rowKey
	runningProbeTimes   map[rowKey]time.Time
	transfers           []*transfer
	areTransfersStopped bool
	// waitLimit is the time limit of a write under the injected fault, or 0 if none is promised.
	waitLimit time.Duration
}

// Run simulates a move that cuts over and rolls back repeatedly while faults occur. It must be called in a synctest bubble.
func Run(ctx context.Context, config Config) Result {
	c := &cluster{
		scheduler: newScheduler(config.Seed), startTime: time.Now(), result: Result{MaxWaits: map[time.Duration]time.Duration{}},
		shards: map[string]*shard{}, runningProbeTimes: map[rowKey]time.Time{},
		store: store{
			machine: machine{name: "store"}, watermarks: map[string]shardmap.WALPosition{},
			state: &shardmap.State{Map: buildMap(config), Groups: map[string]*shardmap.Group{}},
		},
	}
	c.runCtx, c.endRun = context.WithCancel(ctx)
	defer c.endRun()
	for _, layout := range c.store.state.Map.ListLayouts() {
		for _, name := range layout.Shards {
			c.createShard(name, layout.ID)
		}
	}
	for index := range max(config.OldShardCount, config.NewShardCount) {
		c.keys = append(c.keys, rowKey{oldShardIndex: index % config.OldShardCount, rangeIndex: index % config.NewShardCount})
	}
	if c.random.IntN(4) == 0 {
		c.store.state.Map.Move.SingleCutReasons = []string{"a simulated trigger"}
	}
	c.startProcesses()
	c.startTask(c.runCtx, func() { c.runScenario(scenarios[config.Seed%uint64(len(scenarios))]) })
	c.runEvents(c.runCtx)
	return c.result
}

// buildMap returns a verified move with one range for each new shard.
func buildMap(config Config) *shardmap.Map {
	current, target := &shardmap.Layout{ID: 1}, &shardmap.Layout{ID: 2}
	for index := range config.OldShardCount {
		current.Shards = append(current.Shards, shardmap.FormatShardName(current.ID, index))
	}
	for index := range config.NewShardCount {
		target.Shards, target.RangeShards = append(target.Shards, shardmap.FormatShardName(target.ID, index)), append(target.RangeShards, index)
		target.LowerBounds = append(target.LowerBounds, keyspace.FullInterval.First+keyspace.ID(index))
	}
	return &shardmap.Map{Epoch: 1, Current: current, Move: &shardmap.Move{
		Target: target, Phase: shardmap.PhaseStreaming, IsVerified: true, Request: &shardmap.Request{Command: shardmap.CommandCutover, Percent: 100},
		Moved: shardmap.NewRangeSet(config.NewShardCount), EverMoved: shardmap.NewRangeSet(config.NewShardCount),
	}}
}

func (c *cluster) createShard(name string, layoutID int) {
	shardMap, mode := c.store.state.Map, modeServing
	s := &shard{name: name, isNew: layoutID != shardMap.Current.ID, writeLSNs: map[int]uint64{}, appliedLSNs: map[*shard]uint64{}}
	if s.isNew {
		mode = modeClosed
	}
	s.lastAcknowledged = &walRecord{
		WALPosition: shardmap.WALPosition{Timeline: 1, LSN: 1},
		database:    database{ranges: slices.Repeat([]rangeState{{mode: mode}}, shardMap.Move.Target.CountRanges())},
	}
	group := &shardmap.Group{
		Name: name, LayoutID: layoutID, Term: 1, LastTimeline: 1, TimelineStart: shardmap.WALPosition{Timeline: 1}, DiskIDs: map[int]string{},
	}
	for index := range replicaCount {
		h := &host{machine: machine{name: fmt.Sprint(name, "/", index)}, shard: s, index: index, disk: disk{wal: s.lastAcknowledged, id: c.drawDiskID()}}
		h.server = &server{host: h, isPrimary: index == group.PrimaryIndex, confirmed: s.lastAcknowledged}
		s.hosts, group.Replicas, group.DiskIDs[index] = append(s.hosts, h), append(group.Replicas, shardmap.Replica{Host: h.name}), h.disk.id
	}
	c.shards[name], c.store.state.Groups[name], c.shardNames = s, group, append(c.shardNames, name)
}

func (c *cluster) startProcesses() {
	for _, name := range c.shardNames {
		for _, h := range c.shards[name].hosts {
			c.startAgent(h)
		}
	}
	for index := range controllerCount {
		c.controllers = append(c.controllers, c.startController(&machine{name: fmt.Sprint("controller ", index)}))
	}
	c.leader = c.controllers[0]
	c.leader.startLeading()
	c.router = c.startRouter(&machine{name: "router"})
	prober := c.startProcess(&machine{name: "prober"})
	for _, key := range c.keys {
		c.startTask(c.runCtx, func() { prober.runProbe(key) })
	}
}

func (c *cluster) drawDiskID() string { return strconv.FormatUint(c.random.Uint64(), 36) }

func drawElement[Element any](c *cluster, elements []Element) Element {
	return elements[c.random.IntN(len(elements))]
}

func (c *cluster) traceValue(description string, value any) {
	encoded, _ := json.Marshal(value) // The values are plain data.
	c.result.Trace = append(c.result.Trace, fmt.Sprintf("%10.6f %s: %s", time.Since(c.startTime).Seconds(), description, encoded))
}

// reportViolation ends the run.
func (c *cluster) reportViolation(format string, arguments ...any) {
	if c.runCtx.Err() == nil {
		c.result.Violation = fmt.Sprintf(format, arguments...)
		c.traceValue("violation", c.result.Violation)
		c.endRun()
	}
}
