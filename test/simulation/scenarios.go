package simulation

import (
	"slices"
	"time"
)

// recoveryTimeout exceeds two elections, their waits for absent voters, and a base backup.
const recoveryTimeout = 20 * time.Second

// scenarios is indexed by the seed modulo its length.
var scenarios = []func(*cluster){
	(*cluster).runSingleFault, (*cluster).runSingleFault, (*cluster).runOverlappingFaults, (*cluster).runOverlappingFaults,
	(*cluster).runCoordinatorCrash, (*cluster).runConsecutivePartitions, (*cluster).runOldDiskDuringPartition,
}

func (c *cluster) getPrimaryHost(s *shard) *host {
	return s.hosts[c.store.state.Groups[s.name].PrimaryIndex]
}

func (c *cluster) injectFault(injected fault, target *host) {
	c.traceValue("fault "+injected.name, target.name)
	injected.inject(c, target)
}

// runSingleFault checks the time limits.
func (c *cluster) runSingleFault() {
	injected, s := drawElement(c, faults), c.shards[drawElement(c, c.shardNames)]
	target := c.getPrimaryHost(s)
	if c.random.IntN(4) == 0 {
		target = drawElement(c, s.hosts)
	}
	if c.waitLimit = cutLimit; target == c.getPrimaryHost(s) {
		c.waitLimit = injected.primaryLimit
	}
	if c.random.IntN(2) == 0 {
		c.waitForUndecidedTransaction(s)
	}
	c.injectFault(injected, target)
}

// runCoordinatorCrash checks the tightest time limit, which includes the resolution of the transactions that the crash leaves in doubt.
func (c *cluster) runCoordinatorCrash() {
	s := c.shards[findOwner(c.store.state.Map, drawElement(c, c.keys))]
	c.waitLimit = crashLimit
	c.waitForUndecidedTransaction(s)
	c.traceValue("crash", c.getPrimaryHost(s).name)
	c.crashServer(c.getPrimaryHost(s))
}

// runOldDiskDuringPartition leaves the last commits of a shard only on its primary, which is cut off for longer than an election waits.
func (c *cluster) runOldDiskDuringPartition() {
	hosts := c.shards[findOwner(c.store.state.Map, drawElement(c, c.keys))].hosts
	primary, fastStandby, slowStandby := hosts[0], hosts[1], hosts[2]
	slowStandby.isDiskSlow = true
	c.sleepBetween(0, 300)
	c.traceValue("old disk", fastStandby.name)
	c.startTask(c.runCtx, func() { c.rollBackDisk(fastStandby) })
	c.isolateMachine(&primary.machine, 5000, 9000)
	slowStandby.isDiskSlow = false
}

// waitForUndecidedTransaction waits up to a second for a transaction that coordinator has not decided, which a random time seldom finds.
func (c *cluster) waitForUndecidedTransaction(coordinator *shard) {
	for startTime := time.Now(); time.Since(startTime) < time.Second; c.sleepBetween(1, 3) {
		if slices.ContainsFunc(c.getPrimaryHost(coordinator).server.locks, func(held *lock) bool { return held.decisionID != "" }) {
			return
		}
	}
}

// runOverlappingFaults injects up to six faults into one shard, the router and the leader, of which one can lose a disk.
func (c *cluster) runOverlappingFaults() {
	s := c.shards[drawElement(c, c.shardNames)]
	slowHost, hasLostDisk, runningCount := drawElement(c, s.hosts), false, 0
	slowHost.isDiskSlow = true
	maxGapMilliseconds := drawElement(c, []float64{20, 300, 3000})
	c.sleepBetween(300, 400)
	var ended condition
	for range 6 {
		injected, target := drawElement(c, faults), drawElement(c, s.hosts)
		if injected.losesDisk && hasLostDisk {
			continue
		}
		hasLostDisk, runningCount = hasLostDisk || injected.losesDisk, runningCount+1
		c.startTask(c.runCtx, func() {
			c.injectFault(injected, target)
			runningCount--
			c.signalWaiters(&ended)
		})
		c.sleepBetween(0, maxGapMilliseconds)
	}
	c.waitUntil(func() bool { return runningCount == 0 }, &ended)
	slowHost.isDiskSlow = false
}

// runConsecutivePartitions cuts off a primary's successor while that primary rejoins. The other two replicas must then commit alone.
func (c *cluster) runConsecutivePartitions() {
	s := c.shards[drawElement(c, c.shardNames)]
	c.isolateMachine(&c.getPrimaryHost(s).machine, 2000, 3000)
	c.sleepBetween(0, 1500)
	successor := c.getPrimaryHost(s)
	successor.partitionCount++
	c.traceValue("isolated", successor.name)
	c.requireRecovery("a commit without "+successor.name, func() bool {
		return s.lastPrimary.isServing() && s.lastPrimary.host != successor
	})
	c.reconnectMachine(&successor.machine)
}

func (c *cluster) requireRecovery(description string, hasRecovered func() bool) {
	for startTime := time.Now(); !hasRecovered(); c.sleepBetween(50, 100) {
		if time.Since(startTime) > recoveryTimeout {
			c.reportViolation("no recovery: expected %s within %s", description, recoveryTimeout)
		}
	}
}

func (c *cluster) runScenario(scenario func(*cluster)) {
	c.sleepBetween(1600, 3000)
	scenario(c)
	endTime := time.Now()
	c.requireRecovery("a healthy cluster", func() bool { return c.isHealthy(endTime) })
	c.areTransfersStopped = true
	c.sleepBetween(300, 400)
	endTime, epoch := time.Now(), c.store.state.Map.Epoch
	c.requireRecovery("another cut and no prepared transaction", func() bool { return c.isHealthy(endTime) && c.store.state.Map.Epoch > epoch })
	c.checkTransfers()
	c.endRun()
}
