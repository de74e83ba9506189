package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// rowKey has the hashes of both shard keys of a row.
type rowKey struct{ oldShardIndex, rangeIndex int }

func findOwner(shardMap *shardmap.Map, key rowKey) string {
	if target := shardMap.Move.Target; shardMap.Move.IsMoved(key.rangeIndex) {
		return target.Shards[target.RangeShards[key.rangeIndex]]
	}
	return shardMap.Current.Shards[key.oldShardIndex]
}

func (c *cluster) startRouter(host *machine) *process {
	router := c.startProcess(host)
	for clientIndex := range transferClientCount {
		go router.runTransfers(clientIndex)
	}
	return router
}

// runProbe writes key about ten times per second through a router without faults, and checks how long each write waits.
func (p *process) runProbe(key rowKey) {
	for {
		p.sleepBetween(50, 150)
		startTime, wasInCut := time.Now(), false
		p.runningProbeTimes[key] = startTime
		for {
			state := p.view.GetState()
			isAcknowledged := p.tryWrite(state.Groups[findOwner(state.Map, key)], key, func() {
				cut := p.store.state.Map.Move.Cut
				wasInCut = wasInCut || cut != nil && slices.Contains(cut.Ranges, key.rangeIndex)
			})
			if isAcknowledged {
				break
			}
			p.waitForSignal(25*time.Millisecond, &p.viewChanged)
		}
		delete(p.runningProbeTimes, key)
		p.checkWait(key, startTime, wasInCut)
	}
}

// tryWrite gives up when the term of group ends. It calls observe at least after each change of the store.
func (p *process) tryWrite(group *shardmap.Group, key rowKey, observe func()) (isAcknowledged bool) {
	var isDone bool
	var done condition
	p.startTask(context.Background(), func() {
		err := p.connectToPrimary(group, "").sendRequest(func(primary *server) error {
			writer, err := p.lockRange(primary, key.rangeIndex)
			if err != nil {
				return err
			}
			// Every prepared transaction of the range has locked the row.
			p.waitUntil(func() bool { return primary.isStopped || !primary.hasPreparedWriter(key.rangeIndex) }, &primary.changed)
			return p.commitWrite(primary, writer, func(*database) {})
		})
		isDone, isAcknowledged = true, err == nil
		p.signalWaiters(&done)
	})
	p.waitUntil(func() bool {
		observe()
		return isDone || p.view.GetState().CheckPrimaries(group) != nil
	}, &done, &p.viewChanged, &p.store.changed)
	return isAcknowledged
}
