package digest

import (
	"bytes"
	"hash/maphash"
)

// Comparison finds the rows that the scans do not show to be equal. It allocates nothing for each row, and holds no pointers to scan.
type Comparison struct {
	seed maphash.Seed
	// indexes has the index in rows by the hash of an identity. After a collision the key is the next unused number.
	indexes    map[uint64]int
	rows       []comparedRow
	identities []byte
}

// comparedRow has the first digest of each scan, by Kind.
type comparedRow struct {
	// identityEnd is the end of its identity in Comparison.identities, where that of the next row starts.
	identityEnd  int
	rowHashes    [2]uint64
	tupleIDs     [2]uint32
	isFound      [2]bool
	isDuplicated bool
}

// NewComparison returns an empty Comparison with capacity for batches of byteCount bytes.
func NewComparison(byteCount int64) *Comparison {
	const typicalRowBytes = 80
	rowCount := byteCount / typicalRowBytes
	return &Comparison{
		seed: maphash.MakeSeed(), indexes: make(map[uint64]int, rowCount), rows: make([]comparedRow, 0, rowCount),
		identities: make([]byte, 0, rowCount*(typicalRowBytes/2-fixedBytes)),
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
	}
}

// ListUnmatched returns the identity of each row, unless both scans found it once and with the same hash.
// That includes a changed row that neither found, because an update can move it to a block that a scan has passed.
func (c *Comparison) ListUnmatched() (identities [][]byte) {
	for index, row := range c.rows {
		isEqual := row.isFound == [2]bool{true, true} && !row.isDuplicated && row.rowHashes[0] == row.rowHashes[1]
		if !isEqual {
			identities = append(identities, bytes.Clone(c.getIdentity(index)))
		}
	}
	return identities
}
