// Package digest encodes, partitions and compares the row digests of a verification. It does no I/O.
package digest

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// Kind tells where a digest comes from.
type Kind byte

const (
	// KindOwner is a row that the scan of its owner found.
	KindOwner Kind = iota
	// KindFollower is a row that the scan of its follower found.
	KindFollower
	// KindChange is a row that the stream changed during the scans. It has only an identity.
	KindChange
)

// Digest stands for one row.
type Digest struct {
	Kind Kind
	// Identity is a result of change.Table.AppendIdentity.
	Identity []byte
	RowHash  uint64
	// TupleID tells a repeated scan of one row from a duplicate, and finds the row again without an index.
	TupleID TupleID
}

// fixedBytes is the size of Kind, RowHash and TupleID.
const fixedBytes = 15

var errMalformed = errors.New("malformed batch of digests")

// AppendTo appends d to a batch. Shards store this format, so fence.FormatVersion covers it.
func (d *Digest) AppendTo(batch []byte) []byte {
	batch = d.TupleID.appendTo(binary.BigEndian.AppendUint64(append(batch, byte(d.Kind)), d.RowHash))
	return append(binary.AppendUvarint(batch, uint64(len(d.Identity))), d.Identity...)
}

// VisitBatch calls visit with each digest of batch. The identities point into batch.
func VisitBatch(batch []byte, visit func(Digest)) error {
	for len(batch) > 0 {
		length, lengthBytes := binary.Uvarint(batch[min(fixedBytes, len(batch)):])
		if lengthBytes <= 0 || Kind(batch[0]) > KindChange {
			return errMalformed
		}
		remainder := batch[fixedBytes+lengthBytes:]
		if length > uint64(len(remainder)) {
			return errMalformed
		}
		visit(Digest{
			Kind: Kind(batch[0]), RowHash: binary.BigEndian.Uint64(batch[1:]), TupleID: DecodeTupleID(batch[9:], false),
			Identity: remainder[:length],
		})
		batch = remainder[length:]
	}
	return nil
}

// Interval has the identities whose CRC-32C is from First to before End. Its
// length is a power of two that divides First, so two intervals are nested or disjoint.
type Interval struct{ First, End int64 }

// EndOfHashes is the End of the last interval.
const EndOfHashes = 1 << 32

// initialPartCount makes a further partitioning unnecessary up to a few million rows on each follower.
const initialPartCount = 16

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Partitioner divides the digests of an interval among equal parts of it.
type Partitioner struct {
	first, partLength int64
	// Batches has one element for each part.
	Batches [][]byte
}

// NewInitialPartitioner returns the Partitioner of new digests.
func NewInitialPartitioner() *Partitioner {
	return NewPartitioner(Interval{End: EndOfHashes}, initialPartCount)
}

// NewPartitioner requires that partCount divides the length of interval.
func NewPartitioner(interval Interval, partCount int) *Partitioner {
	return &Partitioner{
		first: interval.First, partLength: (interval.End - interval.First) / int64(partCount), Batches: make([][]byte, partCount),
	}
}

// AddDigest requires that next is in the interval.
func (p *Partitioner) AddDigest(next Digest) {
	partIndex := (int64(crc32.Checksum(next.Identity, castagnoli)) - p.first) / p.partLength
	p.Batches[partIndex] = next.AppendTo(p.Batches[partIndex])
}

// InsertStatement stores batches, unless another verification than $1 has begun. See ListInsertArguments.
const InsertStatement = `INSERT INTO pgrekey.digest_batch SELECT first_hash, first_hash + $2, digests
	FROM unnest($3::bigint[], $4::bytea[]) AS batch (first_hash, digests) WHERE (SELECT id FROM pgrekey.verification) = $1`

// ListInsertArguments returns the arguments of InsertStatement.
func (p *Partitioner) ListInsertArguments(verificationID int64) []any {
	firstHashes, batches := []int64{}, [][]byte{}
	for partIndex, batch := range p.Batches {
		if len(batch) > 0 {
			firstHashes, batches = append(firstHashes, p.getInterval(partIndex).First), append(batches, batch)
		}
	}
	return []any{verificationID, p.partLength, firstHashes, batches}
}

func (p *Partitioner) getInterval(partIndex int) Interval {
	first := p.first + int64(partIndex)*p.partLength
	return Interval{First: first, End: first + p.partLength}
}
