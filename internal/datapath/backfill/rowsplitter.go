package backfill

import (
	"encoding/binary"
	"fmt"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	minBatchCapacity = 32 << 10
	// recentFieldBytes is the length and the value of a boolean in binary COPY format.
	recentFieldBytes = 5
)

// formatSelectList returns the table's columns, and then whether the row version is recent: written by the
// transaction startID or a later one.
//
// The other versions all existed at one instant, so they have no duplicates, however many snapshots read them. A
// version that was frozen 2^32 transactions ago can appear recent, which only costs time. A startID of 0 is unknown.
// The cast to oid makes an age unsigned, so a copy can last for 2^32 transactions. After that, the index build parks the duplicates.
func formatSelectList(table *change.Table, startID uint32) string {
	if table.IsKeyless() || startID == 0 {
		return table.FormatSelectList() + ", false"
	}
	return fmt.Sprintf("%s, age(xmin)::oid <= age('%d'::xid)::oid", table.FormatSelectList(), startID)
}

// rowBatch is one destination's part of a chunk.
type rowBatch struct {
	// rows is nil or from pool.Get. Both fields are those of shufflepb.LoadRowsRequest.
	rows       []byte
	recentRows [][]byte
	byteCount  int
}

// rowSplitter divides the rows of a chunk among their destinations.
type rowSplitter struct {
	copy   *tableCopy
	blocks bulkread.Chunk
	// ranges has the ranges that the source owned when the generation began.
	ranges shardmap.RangeSet
	// isNeeded and batches are by destination.
	isNeeded  []bool
	batches   []rowBatch
	values    []change.Value
	byteCount int64
}

func newRowSplitter(c *tableCopy, blocks bulkread.Chunk, isNeeded []bool) *rowSplitter {
	return &rowSplitter{
		copy: c, blocks: blocks, isNeeded: isNeeded, batches: make([]rowBatch, len(isNeeded)),
		ranges: c.copier.generationState.Load().GetCopiedRanges(), values: make([]change.Value, len(c.table.Columns)+1),
	}
}

func (s *rowSplitter) isOversized() bool {
	return s.byteCount > oversizedChunkBytes && (s.blocks.CountBlocks() > 1 || !getInterval(s.blocks).IsItems())
}

// addRow is the bulkread.RowFunc of formatSelectList.
func (s *rowSplitter) addRow(row []byte) error {
	s.byteCount += int64(len(row) - recentFieldBytes)
	if s.isOversized() {
		return nil
	}
	if err := change.ParseCopyRow(row, s.values); err != nil {
		return err
	}
	table := s.copy.table
	values, isRecent := s.values[:len(table.Columns)], row[len(row)-1] != 0
	location, err := s.copy.copier.Schema.LocateRow(table, values)
	switch {
	case err != nil:
		return err
	case location.IsMisplaced:
		blocks := resolveItems(s.blocks)
		return fmt.Errorf("a row in blocks %d to %d has a shard key that belongs to another shard; move it there or delete it",
			blocks.FirstBlock, blocks.EndBlock)
	case !s.ranges.Contains(location.Range) || !s.isNeeded[location.PeerIndex]:
		return nil
	}
	batch, row := &s.batches[location.PeerIndex], row[:len(row)-recentFieldBytes]
	batch.byteCount += len(row)
	if isRecent {
		table.SetSelectedFormats(values)
		insert := change.Change{Kind: change.KindInsert, TableIndex: table.Index, Range: location.Range, Values: values}
		batch.recentRows = append(batch.recentRows, insert.Encode())
		return nil
	}
	binary.BigEndian.PutUint16(row, uint16(len(values))) //nolint:gosec // A table has at most 1,600 columns.
	batch.rows = appendPooled(batch.rows, row)
	return nil
}

// appendPooled is append for a buffer that is nil or from pool.Get. It doubles the capacity, which pool.Buffer would quadruple.
func appendPooled(buffer, row []byte) []byte {
	if length := len(buffer) + len(row); length > cap(buffer) {
		grown := pool.Get(max(length, minBatchCapacity))[:len(buffer)]
		copy(grown, buffer)
		pool.Put(buffer)
		buffer = grown
	}
	return append(buffer, row...)
}
