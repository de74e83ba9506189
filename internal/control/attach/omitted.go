package attach

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"sync"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Rows that were placed in N buckets also fit the same function with any divisor of N, so a file that lists
// only some shards can pass the check of the rows. But all keys of a listed shard are then in one of the N buckets.

const (
	// maxBucketFactor bounds the ratio of the real number of buckets to the listed one.
	maxBucketFactor = 1024
	// minEvidenceBits is -log2 of the highest probability with which evenly hashed keys may give a finding.
	minEvidenceBits = 24
)

// listPrimeFactors returns the factors to test. Keys that share a bucket for some factor also do so for its prime divisors.
var listPrimeFactors = sync.OnceValue(func() (primes []int) {
	for factor := 2; factor <= maxBucketFactor; factor++ {
		if big.NewInt(int64(factor)).ProbablyPrime(0) {
			primes = append(primes, factor)
		}
	}
	return primes
})

// omissionDetector finds a larger number of buckets with which all keys of one shard are in one bucket.
type omissionDetector struct {
	// candidates has the factors for which all keys so far are in one bucket.
	candidates []bucketCandidate
	// keyCount is the number of distinct keys of the table that has the most.
	keyCount int
}

type bucketCandidate struct {
	factor int
	// id is that of the keys with factor times as many buckets, or 0 before the first key.
	id uint64
}

func newOmissionDetector() *omissionDetector {
	d := &omissionDetector{}
	for _, factor := range listPrimeFactors() {
		d.candidates = append(d.candidates, bucketCandidate{factor: factor})
	}
	return d
}

// addKey takes a valid value of column, in binary format. It is the ordinal-th distinct value of its table, not counting NULL.
func (d *omissionDetector) addKey(column keyspace.Column, value []byte, ordinal int) {
	d.keyCount = max(d.keyCount, ordinal)
	if len(d.candidates) == 0 {
		return
	}
	listedCount := column.Function.BucketCount
	column.Function = new(*column.Function)
	remaining := d.candidates[:0]
	for _, candidate := range d.candidates {
		column.Function.BucketCount = candidate.factor * listedCount
		if id, _ := column.HashBinary(value); candidate.id == 0 || candidate.id == id {
			remaining = append(remaining, bucketCandidate{candidate.factor, id})
		}
	}
	d.candidates = remaining
}

// findFactor returns the smallest factor that the keys make significant, or 0.
func (d *omissionDetector) findFactor() int {
	index := slices.IndexFunc(d.candidates, func(candidate bucketCandidate) bool {
		return float64(d.keyCount-1)*math.Log2(float64(candidate.factor)) >= minEvidenceBits
	})
	if index < 0 {
		return 0
	}
	return d.candidates[index].factor
}

// CheckInterleaving records a problem if one of sequences is interleaved for a few more shards than the listed ones. That is
// the only trace of an omitted shard of a range function. A much larger increment only leaves room for further shards.
func (i *Inspector) CheckInterleaving(sequences []shardmap.Sequence, shards []string) {
	shardCount := int64(len(shards))
	for _, sequence := range sequences {
		if int64(len(sequence.Remainders)) == shardCount && shardCount < sequence.Increment && sequence.Increment <= 2*shardCount {
			i.addProblem(shards[len(shards)-1], fmt.Sprintf("sequence %s is interleaved for %d shards, so the %d listed shards seem to be "+
				"only a part of them", sequence.Name, sequence.Increment, shardCount),
				"list every shard and its bound; if the list is complete, state the shard index of each bucket in `buckets`")
			return
		}
	}
}
