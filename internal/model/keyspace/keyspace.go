// Package keyspace maps the values of a shard key to a 64-bit keyspace id, in
// Go and in SQL, with equal results.
//
// The id concatenates the high bits of the columns' hashes, first column in the
// high bits. Rows that share a prefix of the key therefore share an interval of ids.
package keyspace

import (
	"fmt"
	"math"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// MaxKeyLength is the maximum number of columns in a shard key.
const MaxKeyLength = 4

// ID is a keyspace id. It is signed so that it has the order of a SQL bigint.
type ID = int64

// Interval is the set of ids from First to Last, inclusive.
type Interval struct{ First, Last ID }

// Contains reports whether id is in i.
func (i Interval) Contains(id ID) bool { return i.First <= id && id <= i.Last }

// FullInterval contains every id.
var FullInterval = Interval{First: math.MinInt64, Last: math.MaxInt64}

// Column is one column of a table's shard key.
type Column struct {
	Name string `json:"name"`
	Type Type   `json:"type"`
	// Function replaces the hash of Type in an attached layout, whose key has one column. It is otherwise nil.
	Function *Function `json:"function,omitempty"`
}

// Key is the shard key of one table in one layout.
type Key struct {
	// Length is the number of columns in the layout's key.
	Length int `json:"length"`
	// Columns is the prefix of the layout's key that the table has. The id bits
	// of the other columns are zero, so a table with no Columns is on one shard.
	Columns []Column `json:"columns"`
}

// bitWidths[keyLength][columnIndex] is the number of id bits taken from that column's hash.
var bitWidths = [MaxKeyLength + 1][]int{1: {64}, 2: {32, 32}, 3: {32, 16, 16}, 4: {32, 12, 10, 10}}

// concatenateHashes returns the id with hashes in its high bits, and the number of bits used.
func (k Key) concatenateHashes(hashes []uint64) (id uint64, usedBits int) {
	for columnIndex, hash := range hashes {
		width := bitWidths[k.Length][columnIndex]
		usedBits += width
		id |= hash >> (64 - width) << (64 - usedBits)
	}
	return id, usedBits
}

// ComputeID returns the id of a row, given one hash for each of k.Columns.
func (k Key) ComputeID(hashes []uint64) ID {
	id, _ := k.concatenateHashes(hashes)
	return ID(id) //nolint:gosec // Two's complement.
}

// ComputeInterval returns the ids that a row can have, given the hashes of a prefix of k.Columns.
func (k Key) ComputeInterval(prefixHashes []uint64) Interval {
	id, usedBits := k.concatenateHashes(prefixHashes)
	first := ID(id) //nolint:gosec // Two's complement.
	switch len(prefixHashes) {
	case len(k.Columns):
		return Interval{First: first, Last: first}
	case 0:
		return FullInterval
	}
	return Interval{First: first, Last: first | (1<<(64-usedBits) - 1)}
}

// FormatIDExpression returns the SQL equivalent of ComputeID. qualifier precedes
// each column name: it is empty, or quoted SQL that ends with a period.
func (k Key) FormatIDExpression(qualifier string) string {
	if len(k.Columns) == 0 {
		return "(0::bigint)"
	}
	terms := make([]string, len(k.Columns))
	usedBits := 0
	for columnIndex, column := range k.Columns {
		term := column.formatHashExpression(qualifier + sqltext.Identifier{column.Name}.Sanitize())
		width := bitWidths[k.Length][columnIndex]
		if width < 64 {
			mask := uint64(math.MaxUint64) >> (64 - width) << (64 - usedBits - width)
			term = fmt.Sprintf("((%s >> %d) & (%d)::bigint)", term, usedBits, int64(mask)) //nolint:gosec // Two's complement.
		}
		terms[columnIndex] = term
		usedBits += width
	}
	return "(" + strings.Join(terms, " | ") + ")"
}
