package digest

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// Comparison finds the rows that the scans do not show to be equal. It allocates nothing for each row, and holds no pointers to scan.
type Comparison struct {
	seed maphash.Seed
	// indexes has the index in rows by the hash of an identity. After a collision the key is the next unused number.
	indexes    map[uint64]int
	rows       []comparedRow
	identities []byte
	// duplicates has further tuple IDs of a row, by its identityEnd and then by Kind.
	duplicates map[int][2][]TupleID
}

// maxDuplicateCount bounds the duplicates that are kept of one row on one side. A single one that a lookup misses fails the verification.
const maxDuplicateCount = 16

// UnmatchedRow is a row that the scans do not show to be equal.
type UnmatchedRow struct {
	Identity []byte
	// TupleIDs says, by Kind, where each scan has found the row.
	TupleIDs [2][]TupleID
}

// comparedRow has the first digest of each scan, by Kind.
type comparedRow struct {
	// identityEnd is the end of its identity in Comparison.identities, where that of the next row starts.
	identityEnd  int
	rowHashes    [2]uint64
	tupleIDs     [2]TupleID
	isFound      [2]bool
	isDuplicated bool
}

// NewComparison returns an empty Comparison with capacity for batches of byteCount bytes.
func NewComparison(byteCount int64) *Comparison {
	const typicalRowBytes = 80
	rowCount := byteCount / typicalRowBytes
	return &Comparison{
		seed: maphash.MakeSeed(), indexes: make(map[uint64]int, rowCount), rows: make([]comparedRow, 0, rowCount),
		identities: make([]byte, 0, rowCount*(typicalRowBytes/2-fixedBytes)), duplicates: map[int][2][]TupleID{},
	}
}

func (c *Comparison) getIdentity(index int) []byte {
	if index == 0 {
		return c.identities[:c.rows[0].identityEnd]
	}
	return c.identities[c.rows[index-1].identityEnd:c.rows[index].identityEnd]
}

// findRow adds the row of identity if it is new.
func (c *Comparison) findRow(identity []byte) *comparedRow {
	for key := maphash.Bytes(c.seed, identity); ; key++ {
		index, exists := c.indexes[key]
		if !exists {
			index, c.identities = len(c.rows), append(c.identities, identity...)
			c.indexes[key], c.rows = index, append(c.rows, comparedRow{identityEnd: len(c.identities)})
		}
		if !exists || bytes.Equal(c.getIdentity(index), identity) {
			return &c.rows[index]
		}
	}
}

// AddDigest adds next. The order of the calls does not matter.
func (c *Comparison) AddDigest(next Digest) {
	switch row, kind := c.findRow(next.Identity), next.Kind; {
	case kind == KindChange:
	case !row.isFound[kind]:
		row.isFound[kind], row.rowHashes[kind], row.tupleIDs[kind] = true, next.RowHash, next.TupleID
	case row.rowHashes[kind] != next.RowHash || row.tupleIDs[kind] != next.TupleID:
		row.isDuplicated = true
		duplicates := c.duplicates[row.identityEnd]
		if len(duplicates[kind]) < maxDuplicateCount && !slices.Contains(duplicates[kind], next.TupleID) {
			duplicates[kind] = append(duplicates[kind], next.TupleID)
			c.duplicates[row.identityEnd] = duplicates
		}
	}
}

// ListUnmatched returns each row, unless both scans found it once and with the same hash.
// That includes a changed row that neither found, because an update can move it to a block that a scan has passed.
func (c *Comparison) ListUnmatched() (rows []UnmatchedRow) {
	for index, row := range c.rows {
		isEqual := row.isFound == [2]bool{true, true} && !row.isDuplicated && row.rowHashes[0] == row.rowHashes[1]
		if isEqual {
			continue
		}
		unmatched := UnmatchedRow{Identity: bytes.Clone(c.getIdentity(index)), TupleIDs: c.duplicates[row.identityEnd]}
		for kind, isFound := range row.isFound {
			if isFound {
				unmatched.TupleIDs[kind] = append(slices.Clip(unmatched.TupleIDs[kind]), row.tupleIDs[kind])
			}
		}
		rows = append(rows, unmatched)
	}
	return rows
}
