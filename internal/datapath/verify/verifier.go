// Package verify compares the two layouts of a move while both take writes. No cut may run meanwhile.
//
// Tables with a key are compared by the agents, in the steps of shardmap.VerificationStep. Each shard is scanned once,
// in chunks with their own snapshots, so a row that changes meanwhile can be found in any version, twice or not at all.
// A row that both scans find once and equal is verified. Every other is read again, by its key and at the addresses where
// the scans found it. It is a mismatch only if it differs while its follower has applied exactly the owner's snapshot, or if its key
// does not find it. So every row is counted without an index, and a range passes only with equal row counts.
//
// Rows without a key cannot be read again, and reference tables have no stream. Those are compared in snapshots
// that all shards take together: the former whole, the latter by intervals of their key.
package verify

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// maxStepBytes bounds the digests that are in memory at a time, and memoryFactor times that is the memory which they take.
	maxStepBytes = 16 << 20
	memoryFactor = 2
	// BudgetBytes is the size of Verifier.Budget.
	BudgetBytes = parallelStepCount * memoryFactor * maxStepBytes
	// callTimeout turns the repeated failure of a call to another agent into an error that the status shows.
	callTimeout = 30 * time.Second
)

// Verifier is one shard's part in one verification.
type Verifier struct {
	Verification *shardmap.Verification
	Schema       *change.Schema
	// OwnedRanges is the shard's shardmap.Move.GetOwnedRanges.
	OwnedRanges shardmap.RangeSet
	Store       *Store
	Servers     *bulkread.Shard
	Shuffle     *shuffle.Client
	// Budget bounds the memory of all Verifiers of a process.
	Budget *semaphore.Weighted
	// WaitForBytes blocks until a scan may read byteCount more bytes.
	WaitForBytes func(ctx context.Context, byteCount int64) error
}

// runWithMemory calls run when there is memory for digests of byteCount bytes.
func (v *Verifier) runWithMemory(ctx context.Context, byteCount int64, run func() error) error {
	byteCount = memoryFactor * min(byteCount, maxStepBytes)
	if err := v.Budget.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer v.Budget.Release(byteCount)
	return run()
}

// callPeer is shuffle.CallAgent with callTimeout.
func callPeer[Request, Response any](ctx context.Context, v *Verifier, shard string, method shuffle.Method[Request, Response],
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return shuffle.CallAgent(ctx, v.Shuffle, shard, method, request)
}
