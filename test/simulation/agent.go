package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// agent executes the decisions of package replicastep as package replica does, with its measured durations.
type agent struct {
	*process
	host           *host
	known          serverKnowledge
	isRewindProven bool
	// readyTerm is the term in which the last reconciliation found the replica ready, or 0.
	readyTerm int64
}

// serverKnowledge is lost with the server and with the agent.
type serverKnowledge struct {
	server       *server
	isCaughtUp   bool
	promotedTerm int64
	attachment   *replicastep.Attachment
}

func (c *cluster) startAgent(h *host) {
	a := &agent{process: c.startProcess(&h.machine), host: h}
	h.agent = a
	c.startTask(a.ctx, a.reconcileForever)
	go cutover.AbortOverdueCuts(a.ctx, a.view, a, discardingLogger)
	go (&twophase.Resolver{Host: h.name, View: a.view, Shards: a, Logger: discardingLogger, DecisionRetention: time.Second / 2}).Run(a.ctx)
	go a.watchFence()
}

func (a *agent) getGroup() *shardmap.Group { return a.view.GetState().Groups[a.host.shard.name] }

// reconcileForever interrupts a reconciliation when the term changes or the server crashes.
func (a *agent) reconcileForever() {
	var backoff replicastep.Backoff
	for {
		group, crashCount := a.getGroup(), a.host.crashCount
		var isReady, isDone bool
		var done condition
		termCtx, cancel := context.WithCancel(a.ctx)
		a.startTask(termCtx, func() {
			if isReady = a.reconcileReplica(group); isReady {
				a.recordReadiness(group)
			}
			isDone = true
			a.signalWaiters(&done)
		})
		a.waitUntil(func() bool { return isDone || a.getGroup().Term != group.Term || a.host.crashCount != crashCount },
			&done, &a.viewChanged, &a.host.crashed)
		cancel()
		if a.readyTerm = 0; isReady {
			a.readyTerm = group.Term
		}
		deadline := time.Now().Add(backoff.ChooseDelay(time.Now(), group.Term, isReady, a.known.attachment))
		for time.Now().Before(deadline) && a.getGroup() == group && a.host.crashCount == crashCount {
			a.waitForSignal(time.Until(deadline), &a.viewChanged, &a.host.crashed)
		}
	}
}

// applyStep ignores failover.ErrObsolete, because the view is about to deliver the newer group.
func (a *agent) applyStep(step failover.Step) { _ = a.updateGroup(a.host.shard.name, step) }

func (a *agent) recordReadiness(group *shardmap.Group) {
	if !a.hasRecordedDisk(group) {
		a.applyStep(failover.RecordDisk(group.Term, a.host.index, a.host.disk.id))
	}
	if slices.Contains(group.RewindingIndexes, a.host.index) {
		a.applyStep(failover.RecordRewind(group.Term, a.host.index, false))
	}
}

func (a *agent) hasRecordedDisk(group *shardmap.Group) bool {
	return group.DiskIDs[a.host.index] == a.host.disk.id
}

func (a *agent) reconcileReplica(group *shardmap.Group) (isReady bool) {
	h := a.host
	if a.known.server != h.server {
		a.known = serverKnowledge{server: h.server}
	}
	switch action := replicastep.ChooseAction(replicastep.Observation{
		Member: group.Replicas[h.index], Index: h.index, HasCompleteData: h.disk.hasCompleteData(), IsRunningAsPrimary: h.server.isServing(),
	}, group); action {
	case replicastep.Wait:
	case replicastep.ServePrimary:
		return true
	case replicastep.Follow:
		return a.followPrimary(group)
	case replicastep.StartElection:
		a.stopServer()
		a.applyStep(failover.StartElection(group.Term, true))
	case replicastep.ConfirmStopped:
		a.stopServer()
		a.applyStep(failover.ConfirmPrimaryStopped(group.Term))
	case replicastep.Vote:
		position := a.detachServer()
		a.castVote(group, shardmap.Vote{
			Position: position, ReceivedLSN: position.LSN, IsCaughtUp: a.known.isCaughtUp, HasRecordedDisk: a.hasRecordedDisk(group),
		})
	case replicastep.VoteEmpty:
		a.castVote(group, shardmap.Vote{IsRewinding: h.disk.isRewinding, HasRecordedDisk: h.disk.isRewinding && a.isRewindProven})
	case replicastep.Promote:
		if a.known.promotedTerm != group.Term {
			a.promoteServer(group)
		}
	default:
		a.reportViolation("%s got the action %s, which no simulated command requests", h.name, action)
	}
	return false
}

func (a *agent) stopServer() {
	a.killServer(a.host)
	a.sleepBetween(5, 20)
}

// ensureStandby never starts a primary.
func (a *agent) ensureStandby() {
	if h := a.host; h.server == nil || h.server.isPrimary {
		a.stopServer()
		a.sleepBetween(100, 250)
		h.server = &server{host: h}
		a.known = serverKnowledge{server: h.server}
	}
}

func (a *agent) detachServer() shardmap.WALPosition {
	a.ensureStandby()
	if a.known.attachment = nil; a.host.server.upstream != nil {
		a.sleepBetween(5, 30)
		a.host.server.detachStandby()
	}
	return a.host.disk.wal.WALPosition
}

func (a *agent) castVote(group *shardmap.Group, vote shardmap.Vote) {
	if group.Election.AcceptsVote(a.host.index, vote) {
		a.applyStep(failover.CastVote(group.Term, a.host.index, vote))
	}
}

func (a *agent) promoteServer(group *shardmap.Group) {
	h := a.host
	if !h.disk.hasCompleteData() || a.detachServer() != group.Election.Votes[h.index].Position {
		a.stopServer()
		a.applyStep(failover.StartElection(group.Term, false))
		return
	}
	h.disk.wasPromoted = true
	if a.sleepBetween(40, 110); a.random.IntN(2) == 0 {
		a.sleepBetween(0, 700) // On busy cores, a measured failover after a crash took up to 0.9 s.
	}
	previous := h.disk.wal
	h.disk.wal = &walRecord{
		WALPosition: shardmap.WALPosition{Timeline: group.LastTimeline, LSN: previous.LSN + 1}, previous: previous, database: previous.database,
	}
	h.server.isPrimary, h.server.confirmed, a.known.promotedTerm = true, previous, group.Term
	a.applyStep(failover.PublishWinner(group.Term))
}
