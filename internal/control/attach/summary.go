package attach

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"

	"github.com/dustin/go-humanize/english"
)

// rowSummary describes the rows of one shard's sharded tables, so that the operator can notice an omitted shard.
type rowSummary struct {
	rowCount int64
	// minKey and maxKey are SQL literals, or nil.
	minKey, maxKey []byte
}

// addRows copies the keys, which can be nil.
func (s *rowSummary) addRows(rowCount int64, keys ...[]byte) {
	s.rowCount += rowCount
	for _, key := range keys {
		if key != nil && (s.minKey == nil || compareKeys(key, s.minKey) < 0) {
			s.minKey = bytes.Clone(key)
		}
		if key != nil && (s.maxKey == nil || compareKeys(key, s.maxKey) > 0) {
			s.maxKey = bytes.Clone(key)
		}
	}
}

// compareKeys orders integers by value, and other keys by their bytes.
func compareKeys(left, right []byte) int {
	leftNumber, leftErr := strconv.ParseInt(string(bytes.Trim(left, "'")), 10, 64)
	rightNumber, rightErr := strconv.ParseInt(string(bytes.Trim(right, "'")), 10, 64)
	if leftErr == nil && rightErr == nil {
		return cmp.Compare(leftNumber, rightNumber)
	}
	return bytes.Compare(left, right)
}

func (s *rowSummary) formatText() string {
	text := english.Plural(int(s.rowCount), "row", "")
	if s.minKey != nil {
		text += fmt.Sprintf(" with keys from %.60s to %.60s", s.minKey, s.maxKey)
	}
	return text
}
