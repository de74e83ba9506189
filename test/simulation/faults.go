package simulation

import (
	"slices"
	"time"
)

// fault returns when its cause has ended. It affects target, or the router or the leader.
type fault struct {
	name   string
	inject func(c *cluster, target *host)
	// primaryLimit replaces cutLimit if target has the primary.
	primaryLimit time.Duration
	// losesDisk is true for a fault that a shard survives only once until it has recovered.
	losesDisk bool
}

var faults = []fault{
	{"crash-server", (*cluster).crashServer, crashLimit, false},
	{"isolate-host", func(c *cluster, target *host) { c.isolateMachine(&target.machine, 100, 8000) }, silenceLimit, false},
	{"power-off-host", func(c *cluster, target *host) { c.powerOffHost(target, 8000) }, silenceLimit, false},
	{"kill-agent", (*cluster).killAgent, cutLimit, false},
	{"kill-router", (*cluster).killRouter, cutLimit, false},
	{"isolate-router", func(c *cluster, _ *host) { c.isolateMachine(c.router.machine, 100, 4000) }, cutLimit, false},
	{"kill-leader", func(c *cluster, _ *host) { c.failLeader(true) }, cutLimit, false},
	{"isolate-leader", func(c *cluster, _ *host) { c.failLeader(false) }, cutLimit, false},
	{"wipe-disk", (*cluster).wipeDisk, crashLimit, true},
	{"roll-back-disk", (*cluster).rollBackDisk, silenceLimit, true},
}

func (c *cluster) isolateMachine(isolated *machine, minMilliseconds, maxMilliseconds float64) {
	isolated.partitionCount++
	c.sleepBetween(minMilliseconds, maxMilliseconds)
	c.reconnectMachine(isolated)
}

func (c *cluster) reconnectMachine(isolated *machine) {
	isolated.partitionCount--
	c.signalWaiters(&isolated.reconnected)
	c.traceValue("reconnected", isolated.name)
}

func (c *cluster) crashServer(target *host) {
	c.killServer(target)
	target.crashCount++
	c.signalWaiters(&target.crashed)
}

func (c *cluster) killAgent(target *host) {
	target.agent.kill()
	c.sleepBetween(50, 500)
	c.restartAgent(target)
}

func (c *cluster) restartAgent(target *host) {
	target.agent.kill()
	c.startAgent(target)
}

func (c *cluster) powerOffHost(target *host, maxMilliseconds float64) {
	target.agent.kill()
	c.crashServer(target)
	target.disk.id = c.drawDiskID()
	c.isolateMachine(&target.machine, 100, maxMilliseconds)
	c.restartAgent(target)
}

func (c *cluster) wipeDisk(target *host) {
	c.crashServer(target)
	target.disk = disk{id: c.drawDiskID()}
}

// rollBackDisk restarts target with a snapshot that lacks up to 64 records.
func (c *cluster) rollBackDisk(target *host) {
	for range 1 << c.random.IntN(7) {
		if wal := target.disk.wal; wal != nil && wal.previous != nil {
			target.disk.wal = wal.previous
		}
	}
	c.powerOffHost(target, 500)
}

func (c *cluster) killRouter(*host) {
	c.router.kill()
	c.router = c.startRouter(c.router.machine)
}

// failLeader kills or isolates the leader at a random step of the next cut, if one begins within a second.
func (c *cluster) failLeader(isKilled bool) {
	c.waitForSignal(time.Second, &c.store.changed)
	c.sleepBetween(0, 50)
	failed := c.leader
	if failed == nil {
		return // Another failure would leave no majority.
	}
	c.leader = nil
	index := slices.Index(c.controllers, failed)
	if isKilled {
		failed.kill()
	}
	failed.machine.partitionCount++
	c.isolateMachine(&c.store.machine, 400, 800) // The election of etcd.
	failed.stopLeading()
	successor := c.controllers[(index+1)%len(c.controllers)]
	successor.startLeading()
	c.sleepBetween(0, 2000)
	c.reconnectMachine(failed.machine)
	if isKilled {
		c.controllers[index] = c.startController(failed.machine)
	}
	c.leader = successor
}
