package router

import (
	"slices"
	"time"
)

// watchOtherConnections follows the start of a cancelable batch, whose statement began at startTime. The session's other
// connections have locks for a transaction, a cursor or an advisory call, and no server knows that they belong to p.
func (p *participant) watchOtherConnections(e *execution, startTime time.Duration) {
	request := p.shards.request
	if !slices.ContainsFunc(request.participants, func(other *participant) bool {
		return other != p && e.unusedParticipants[other.shard] != other && !slices.Contains(e.participants, other)
	}) {
		return
	}
	request.mutex.Lock()
	if p.watched.holdsOtherShard = true; p.watched.startTime.IsZero() {
		p.watched.startTime = p.shards.router.startTime.Add(startTime)
	}
	request.mutex.Unlock()
	p.shards.router.lockMonitor.AddTransaction(request)
}
