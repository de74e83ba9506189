package router

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// A session sees all of each transaction from which it has got a lock. After a write or a row lock on one shard, its next statement
// on each other shard first waits for the prepared transactions that the two have in common; see twophase/dependency.go.
//
// dependencyreview.go continues after a wait that has timed out. See journal/decisions/lock-dependencies.md.

const (
	// dependencyWaitTimeout bounds the use of a pooled connection. The request is then held in the router.
	dependencyWaitTimeout = 50 * time.Millisecond
	// unknownShard stands for the shards that the check of a key has searched, which can be any.
	unknownShard = ""
)

// lockDependencies has the order of one session's locks and waits. A sequence number counts the statements that can have got a lock.
type lockDependencies struct {
	sequenceNumber int64
	// locks has the last lock on each shard, oldest first.
	locks []shardLock
	// coveredNumbers has, by shard, the sequence number up to which the locks have no dependency there.
	coveredNumbers map[string]int64
	// awaitedNames has, by shard, the only dependencies that remain after a wait has timed out. The next lock clears it.
	awaitedNames map[string][]string
	// firstWaitTime precedes each wait of the running attempt, or is zero.
	firstWaitTime time.Time
}

type shardLock struct {
	shard          string
	mask           twophase.ShardMask
	sequenceNumber int64
	// endTime follows the grant of the lock.
	endTime time.Time
}

// recordLock follows a statement that can have got a lock on shard.
func (d *lockDependencies) recordLock(shard string) {
	lock := shardLock{shard: shard, mask: twophase.AllShards}
	if index := slices.IndexFunc(d.locks, func(lock shardLock) bool { return lock.shard == shard }); index >= 0 {
		lock = d.locks[index]
		d.locks = slices.Delete(d.locks, index, index+1)
	} else if shard != unknownShard {
		lock.mask = twophase.ComputeShardMask(shard)
	}
	d.sequenceNumber++
	lock.sequenceNumber, lock.endTime = d.sequenceNumber, time.Now()
	d.locks, d.awaitedNames = append(d.locks, lock), nil
}

// recordWait follows a wait on shard for the dependencies of all locks so far.
func (d *lockDependencies) recordWait(shard string) {
	if d.sequenceNumber == 0 {
		return
	} else if d.coveredNumbers == nil {
		d.coveredNumbers = map[string]int64{}
	}
	d.coveredNumbers[shard] = d.sequenceNumber
}

// recordAttempt follows an attempt that the shards have answered with err. An error, such as a unique violation, can follow a lock too.
func (d *lockDependencies) recordAttempt(tx *transaction, e *execution, err error) {
	if err == nil {
		d.firstWaitTime = time.Time{}
	}
	if err == nil && !tx.hasFixedSnapshot() {
		for index := range e.route.Targets {
			d.recordWait(e.route.Targets[index].Shard)
		}
	}
	if !e.takesLock || isTransient(err) {
		return
	}
	for _, p := range e.participants {
		d.recordLock(p.shard)
	}
	if e.keys.reports != nil {
		d.recordLock(unknownShard)
	}
}

// listUncoveredLocks yields the locks on other shards that can have a dependency on shard.
func (d *lockDependencies) listUncoveredLocks(shard string, yield func(shardLock)) {
	coveredNumber := d.coveredNumbers[shard]
	for _, lock := range slices.Backward(d.locks) {
		if lock.sequenceNumber <= coveredNumber {
			return
		} else if lock.shard != shard {
			yield(lock)
		}
	}
}

// computeMask returns 0 if a statement on shard need not wait.
func (d *lockDependencies) computeMask(shard string) (mask twophase.ShardMask) {
	d.listUncoveredLocks(shard, func(lock shardLock) { mask |= lock.mask })
	return mask
}

// hasFixedSnapshot reports whether a wait would no longer change what the transaction sees.
func (tx *transaction) hasFixedSnapshot() bool { return tx.KeepsSnapshot() && tx.Pinned != nil }

// queueSnapshotDependencyWait precedes a transaction whose first step can take its only snapshot.
func (p *participant) queueSnapshotDependencyWait() {
	tx := p.shards.transaction
	if tx.canKeepSnapshot() && !p.isPinned() && p.shards.request.dependencies.computeMask(p.shard) != 0 {
		p.queueCommand(beginInternalWriteSQL)
		p.queueWaitStep(dependencyWaitTimeout)
		p.queueCommand("COMMIT")
	}
}

// queueDependencyWait follows the prologue of a statement that takes its own snapshot.
func (p *participant) queueDependencyWait() {
	switch tx := p.shards.transaction; {
	case tx.KeepsSnapshot(), tx.canKeepSnapshot() && !p.isPinned(), p.shards.request.dependencies.computeMask(p.shard) == 0:
	case p.statementStep != noStep: // The first statement of a statement batch has waited.
	case !p.isPinned(), p.hasRetrySavepoint:
		p.queueWaitStep(dependencyWaitTimeout)
	case p.seesLaterCommits && p.savepointCount >= maxLockWaitSavepointCount: // A write would give the savepoint a transaction ID.
		p.queueWaitStep(p.shards.router.HoldTimeout)
	default:
		if p.retrySavepointID, p.hasRetrySavepoint = p.queueNewSavepoint(), true; p.seesLaterCommits {
			p.savepointCount++
		}
		p.queueWaitStep(dependencyWaitTimeout)
	}
}

// runsDeferredCode reports whether the commit or a SET CONSTRAINTS can run a trigger on p.
func (p *participant) runsDeferredCode() bool {
	return p.hasDeferredMarker || len(p.deferredAssertions.tokens) > 0
}

// runDeferredChecks calls run, which checks the deferred constraints of the pinned participants and can unpin them.
// Their triggers can read what a later lock protects, and they can get locks themselves, as a unique violation shows.
func (c *shardConnector) runDeferredChecks(run func() error) error {
	participants := slices.Clone(c.transaction.Pinned)
	for _, p := range participants {
		if p.runsDeferredCode() && !c.transaction.KeepsSnapshot() {
			if err := c.runWithRetry(func(*shardmap.Map) error { return p.waitForDependencies() }); err != nil {
				return err
			}
		}
	}
	err := run()
	for _, p := range participants {
		if err != nil && !strings.HasPrefix(pgwire.GetCode(err), "08") || p.runsDeferredCode() {
			c.request.dependencies.recordLock(p.shard)
		}
	}
	return err
}

// waitForDependencies is the wait of the pinned p in a round trip of its own.
func (p *participant) waitForDependencies() error {
	if p.shards.request.dependencies.computeMask(p.shard) == 0 {
		return nil
	}
	p.beginBatch()
	id := p.queueNewSavepoint()
	p.queueWaitStep(dependencyWaitTimeout)
	p.queueSavepointCommand(releaseSavepointCommand, id)
	p.sendBatch()
	p.drainBatch()
	err := p.getResult()
	if p.shards.narrowDependencies(&execution{participants: []*participant{p}}); isTransient(err) {
		p.rollBackAndRelease(id)
	}
	return err
}

func (p *participant) queueWaitStep(timeout time.Duration) {
	d := &p.shards.request.dependencies
	if d.firstWaitTime.IsZero() {
		d.firstWaitTime = time.Now()
	}
	p.queueTextStep(twophase.WaitForDependenciesSQL, d.computeMask(p.shard).FormatArgument(), strconv.FormatInt(p.shards.getTransferEpoch(), 10),
		strings.Join(d.awaitedNames[p.shard], " "), strconv.FormatInt(timeout.Milliseconds(), 10))
}

func (c *shardConnector) getTransferEpoch() int64 {
	if move := c.router.View.GetState().Map.Move; move != nil {
		return move.TransferEpoch
	}
	return 0
}
