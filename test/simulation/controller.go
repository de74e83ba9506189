package simulation

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/failover"
)

// decisionInterval and watermarkInterval are as in package controller.
const (
	decisionInterval  = 50 * time.Millisecond
	watermarkInterval = time.Second
)

// controller feeds a failover.Decider for each shard, as package controller does. The leader also runs the cuts.
type controller struct {
	*process
	deciders map[string]*failover.Decider
	// isDeciding is true while the controller leads and has merged the stored watermarks.
	isDeciding  bool
	stopLeading context.CancelFunc
}

func (c *cluster) startController(host *machine) *controller {
	started := &controller{process: c.startProcess(host), deciders: map[string]*failover.Decider{}}
	for _, name := range c.shardNames {
		started.deciders[name] = failover.NewDecider(replicaCount)
		c.startTask(started.ctx, func() { started.monitorGroup(name) })
		for _, probed := range c.shards[name].hosts {
			c.startTask(started.ctx, func() { started.probeReplica(probed) })
		}
	}
	return started
}

func (c *controller) startLeading() {
	ctx, cancel := context.WithCancel(c.ctx)
	c.stopLeading = func() {
		cancel()
		c.isDeciding = false
	}
	c.startTask(ctx, func() {
		for {
			_ = c.requestStore(c.mergeWatermarks)
			c.isDeciding = true
			c.waitForSignal(watermarkInterval)
		}
	})
	go c.runCuts(ctx)
}

func (c *controller) mergeWatermarks() error {
	for name, decider := range c.deciders {
		decider.RaiseWatermark(c.store.watermarks[name])
		c.store.watermarks[name] = decider.GetWatermark()
	}
	return nil
}

func (c *controller) monitorGroup(name string) {
	for {
		group := c.view.GetState().Groups[name]
		switch decision := c.deciders[name].Decide(time.Now(), group); {
		case !c.isDeciding:
			c.waitForSignal(failover.ProbeInterval)
		case decision.Step != nil && c.updateGroup(name, decision.Step) == nil:
			c.traceValue(c.machine.name+" decided", decision.Reason)
			c.waitUntil(func() bool { return c.view.GetState().Groups[name] != group }, &c.viewChanged)
		default:
			c.waitForSignal(decisionInterval, &c.viewChanged)
		}
	}
}

func (c *controller) probeReplica(probed *host) {
	for c.sleepBetween(0, 250); ; c.waitForSignal(failover.ProbeInterval) {
		c.transferMessage(c.machine, &probed.machine)
		if probed.server == nil {
			continue
		}
		probe := failover.Probe{FlushLSN: probed.disk.wal.LSN, ReplayLSN: probed.disk.wal.LSN}
		if probed.server.isPrimary {
			probe.IsPrimary, probe.Timeline, probe.ReplayLSN = true, probed.disk.wal.Timeline, probed.server.confirmed.LSN
		}
		c.transferMessage(&probed.machine, c.machine)
		c.deciders[probed.shard.name].RecordProbe(time.Now(), c.view.GetState().Groups[probed.shard.name], probed.index, probe)
	}
}
