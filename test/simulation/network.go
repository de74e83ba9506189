package simulation

import (
	"context"
	"encoding/json"
	"maps"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/shardmap/shardmaptest"
)

// machine is a node of the network.
type machine struct {
	name string
	// partitionCount is the number of faults that keep every packet from reaching or leaving the machine.
	partitionCount int
	reconnected    condition
}

// transferMessage returns when a message has arrived. Like TCP, it delivers a message late instead of losing it.
func (c *cluster) transferMessage(source, destination *machine) {
	if source == destination {
		c.sleepBetween(0.05, 0.2)
		return
	}
	c.sleepBetween(0.2, 2)
	for source.partitionCount+destination.partitionCount > 0 {
		c.waitForSignal(0, &source.reconnected, &destination.reconnected)
		c.sleepBetween(0, 200) // The next retransmission.
	}
}

// store is etcd: linearizable, and unavailable while its members elect a leader.
type store struct {
	machine
	state      *shardmap.State
	watermarks map[string]shardmap.WALPosition
	changed    condition
}

// process is one run of a pgrekey process, with its watch of the store.
type process struct {
	*cluster
	machine *machine
	// ctx ends when the process is killed.
	ctx         context.Context
	kill        context.CancelFunc
	view        *shardmap.View
	viewChanged condition
}

func (c *cluster) startProcess(host *machine) *process {
	p := &process{cluster: c, machine: host, view: shardmap.NewView(c.store.state)}
	p.ctx, p.kill = context.WithCancel(c.runCtx) //nolint:gosec // A fault or the end of the run cancels it.
	c.startTask(p.ctx, func() {
		for {
			c.waitUntil(func() bool { return c.store.state != p.view.GetState() }, &c.store.changed)
			state := c.store.state
			c.transferMessage(&c.store.machine, host)
			p.view.SetState(state)
			c.signalWaiters(&p.viewChanged)
		}
	})
	return p
}

// requestStore runs handle in the store, between a request and its reply.
func (p *process) requestStore(handle func() error) error {
	p.transferMessage(p.machine, &p.store.machine)
	p.sleepBetween(1, 5)
	err := handle()
	p.transferMessage(&p.store.machine, p.machine)
	return err
}

func (p *process) updateGroup(shard string, step failover.Step) error {
	return p.requestStore(func() error {
		group := &shardmap.Group{}
		encoded, err := json.Marshal(p.store.state.Groups[shard])
		if err == nil {
			err = json.Unmarshal(encoded, group)
		}
		if err == nil {
			err = step(group)
		}
		if err == nil {
			state := *p.store.state
			state.Groups = maps.Clone(state.Groups)
			state.Groups[shard], p.store.state = group, &state
			p.signalWaiters(&p.store.changed)
			p.traceValue(p.machine.name+" updated its group", group)
		}
		return err
	})
}

// UpdateMap implements shardmap.MapStore.
func (p *process) UpdateMap(ctx context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	return callTask(ctx, p.scheduler, p.machine.name+" map", func() (updated *shardmap.Map, err error) {
		err = p.requestStore(func() error {
			if updated, err = shardmaptest.ApplyUpdate(p.store.state.Map, update); err == nil {
				state := *p.store.state
				state.Map, p.store.state = updated, &state
				p.signalWaiters(&p.store.changed)
				p.traceValue(p.machine.name+" updated the cut", updated.Move.Cut)
			}
			return err
		})
		return updated, err
	})
}
