package audit

import (
	"context"
	"time"
)

// burstInterval is the time between the moments at which synchronized clients send their requests.
const burstInterval = 200 * time.Millisecond

// step runs one operation of a client, and describes it in o.
type step func(c *client, ctx context.Context, o *Operation) error

// profile is the behavior of a group of clients. Operations that need every shard have
// their own groups, so that the other clients keep sending while one shard is down.
type profile struct {
	clientCount int
	// steps has the choices for each operation, with equal probabilities.
	steps []step
	// pause waits between two operations.
	pause func(*client)
	// isSynchronized is true if all clients use the same router in each burstInterval.
	isSynchronized bool
	// isExtendedOnly is true if only an extended audit has these clients.
	isExtendedOnly bool
}

var profiles = []profile{
	{clientCount: 12, pause: (*client).pauseRandomly, steps: []step{
		(*client).incrementCounter, (*client).incrementCounter, (*client).incrementLockedCounter, (*client).readCounter, (*client).readCounter,
		(*client).listCounters, (*client).transferAmount, (*client).transferAmount, (*client).sumWallets, (*client).sumWalletsInSnapshot,
		(*client).writeName, (*client).writeName, (*client).readName,
	}},
	{
		clientCount: 3, pause: (*client).pauseRandomly, steps: []step{
			(*client).incrementPair, (*client).incrementPairInTransaction, (*client).readLockedPair,
		},
	},
	{clientCount: 2, pause: (*client).pauseRandomly, steps: []step{(*client).readPairs, (*client).readRate}},
	{
		clientCount: 2, pause: (*client).pauseRandomly, steps: []step{
			(*client).writeIndexedName, (*client).readIndexedName, (*client).readIndexedName,
		},
	},
	{clientCount: 2, pause: createRandomPause(time.Second), steps: []step{(*client).incrementRate}},
	{clientCount: 1, pause: createRandomPause(3 * time.Second), steps: []step{(*client).incrementSamples}},
	{clientCount: 1, pause: createRandomPause(4 * time.Second), steps: []step{(*client).addColumn, (*client).readAddedColumn}},
	// A router batches point reads only while six are in flight for one shard.
	{clientCount: 20, pause: (*client).waitForNextBurst, isSynchronized: true, steps: []step{(*client).readCounterByPoint}},
	{clientCount: 1, pause: createRandomPause(time.Second), steps: []step{(*client).importLines}},
	{clientCount: 1, pause: (*client).pauseRandomly, steps: []step{(*client).allocateID}},
	{clientCount: 1, isExtendedOnly: true, pause: (*client).pauseRandomly, steps: []step{(*client).incrementRate}},
	{clientCount: 1, isExtendedOnly: true, pause: createRandomPause(30 * time.Second), steps: []step{(*client).addReferenceColumn}},
}

func createRandomPause(maxDuration time.Duration) func(*client) {
	return func(c *client) { time.Sleep(time.Duration(c.random.Int64N(int64(maxDuration)))) }
}

func (c *client) waitForNextBurst() {
	time.Sleep(burstInterval - time.Since(c.StartTime)%burstInterval)
}

func (c *client) getBurstIndex() int64 { return int64(time.Since(c.StartTime) / burstInterval) }
