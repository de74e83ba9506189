package router

import (
	"sync"
	"time"
)

// Point reads of different sessions share a round trip while a shard is busy.
//
// Goal: the write to a shard, and the wake-up of its backend, cost more than a point read itself.
// A read runs alone while few are in flight, so it never waits on an idle system.
// Otherwise it joins a batch, which starts when an earlier request returns, when it is full, or after a delay.
//
// An overloaded shard must get larger batches, or the overload would sustain itself. So the limits of
// a batch grow with the time of a round trip, and a batch accepts reads while it waits for a connection.
//
// A batch only ever supplies a valid answer. After anything else (an error, a refusal by the fence,
// a timeout, a lost connection, a large row) the read runs alone, where those cases are handled.

const (
	// A read waits for a batch if its queue has at least this many reads, and round trips, in flight.
	busyReadCount, busyRoundTripCount = 6, 2

	minBatchDelay     = 500 * time.Microsecond
	maxBatchReadCount = 32
	// batchServerTime limits a batch by the time that the shard needs for it, since its reads run one after another.
	batchServerTime = time.Millisecond
	// The round-trip time over these divisors replaces minBatchDelay and batchServerTime if it is longer.
	batchDelayDivisor, serverTimeDivisor = 8, 3
	// batchPauseDuration follows a batch that had to be interrupted.
	batchPauseDuration = time.Second
	// batchesPerSample is the number of batches for each one whose time on the shard is measured.
	batchesPerSample = 16
	// maxReadQueueCount bounds the memory for clients whose settings vary.
	maxReadQueueCount = 4096
)

// readQueueKey has what the sessions of one batch must have in common.
type readQueueKey struct {
	shard, user, settingsSQL string
	keysVersion              int64
}

type readQueues struct {
	mutex  sync.RWMutex
	queues map[readQueueKey]*readQueue
}

func (r *readQueues) getQueue(key readQueueKey) *readQueue {
	r.mutex.RLock()
	queue := r.queues[key]
	r.mutex.RUnlock()
	if queue != nil {
		return queue
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.queues == nil || len(r.queues) >= maxReadQueueCount {
		r.queues = map[readQueueKey]*readQueue{}
	}
	if r.queues[key] == nil {
		r.queues[key] = &readQueue{readQueueKey: key}
	}
	return r.queues[key]
}

// readQueue decides when the point reads with one key are sent.
type readQueue struct {
	readQueueKey

	mutex sync.Mutex
	// openBatch accepts reads, or is nil.
	openBatch *readBatch
	// readCount and roundTripCount count the started batches and the reads that run alone.
	readCount, roundTripCount int
	batchCount                int
	// No batch opens before pauseEndTime, or while overdueCount batches have timed out on the shard and not returned.
	pauseEndTime time.Time
	overdueCount int
	// Both are moving averages.
	serverTimePerRead, roundTripTime time.Duration
}

// runPointRead is runOnSingleShard for a point read outside a transaction.
func (x *executor) runPointRead(e *execution) error {
	queue := x.router.readQueues.getQueue(readQueueKey{
		shard: e.route.Targets[0].Shard, user: x.shards.user, settingsSQL: x.transaction.Effective.SettingsSQL,
		keysVersion: x.shards.login.GetKeysVersion(),
	})
	hasDependencies := x.shards.request.dependencies.computeMask(e.route.Targets[0].Shard) != 0
	joined, index := queue.admitRead(x.shards, batchMember{sender: x.sender, client: x.client, execution: e, hasDependencies: hasDependencies})
	if joined == nil {
		defer queue.finishRoundTrip(1)
		return x.runOnSingleShard(e)
	}
	if <-joined.finished; joined.members[index].isAnswered && (!hasDependencies || !joined.hasPreparedTransaction) {
		e.probes.hasPreparedTransaction = joined.hasPreparedTransaction
		return nil
	}
	x.client.output = x.client.output[:e.outputStart]
	return x.runOnSingleShard(e)
}

// admitRead returns the batch that the read has joined and its index there. After nil the caller must call finishRoundTrip.
func (q *readQueue) admitRead(shards *shardConnector, member batchMember) (*readBatch, int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.openBatch == nil {
		isBusy := q.readCount >= busyReadCount && q.roundTripCount >= busyRoundTripCount
		if !isBusy && !shards.router.BatchesEveryRead || q.overdueCount > 0 || time.Now().Before(q.pauseEndTime) {
			q.readCount, q.roundTripCount = q.readCount+1, q.roundTripCount+1
			return nil, 0
		}
		q.batchCount++
		q.openBatch = newReadBatch(q, shards, max(minBatchDelay, q.roundTripTime/batchDelayDivisor), q.batchCount%batchesPerSample == 0)
	}
	joined := q.openBatch
	joined.members = append(joined.members, member)
	serverTime := time.Duration(len(joined.members)) * q.serverTimePerRead
	if len(joined.members) == maxBatchReadCount || serverTime >= max(batchServerTime, q.roundTripTime/serverTimeDivisor) {
		q.startOpenBatch()
		q.closeOpenBatch()
	}
	return joined, len(joined.members) - 1
}

// startOpenBatch requires mutex.
func (q *readQueue) startOpenBatch() {
	if q.openBatch.isStarted {
		return
	}
	q.openBatch.isStarted, q.roundTripCount = true, q.roundTripCount+1
	q.openBatch.delayTimer.Stop()
	go q.openBatch.run()
}

// closeOpenBatch requires mutex, and that the batch has started.
func (q *readQueue) closeOpenBatch() {
	q.readCount, q.openBatch = q.readCount+len(q.openBatch.members), nil
}

// closeBatch fixes the members of started.
func (q *readQueue) closeBatch(started *readBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.openBatch == started {
		q.closeOpenBatch()
	}
}

// startDelayedBatch starts delayed unless it has been started.
func (q *readQueue) startDelayedBatch(delayed *readBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.openBatch == delayed {
		q.startOpenBatch()
	}
}

func (q *readQueue) finishRoundTrip(readCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.readCount, q.roundTripCount = q.readCount-readCount, q.roundTripCount-1
	if q.openBatch != nil && q.roundTripCount < busyRoundTripCount {
		q.startOpenBatch()
	}
}

func (q *readQueue) recordServerTime(timePerRead time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.serverTimePerRead += (min(timePerRead, 2*batchServerTime) - q.serverTimePerRead) / 8
}

func (q *readQueue) recordRoundTripTime(duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.roundTripTime += (min(duration, batchTimeout) - q.roundTripTime) / 8
}

func (q *readQueue) addOverdueBatches(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.overdueCount += count
}

func (q *readQueue) pauseBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pauseEndTime = time.Now().Add(batchPauseDuration)
}
