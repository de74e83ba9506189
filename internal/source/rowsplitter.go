package source

import (
	"bytes"
	"fmt"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/pgrekey/pgrekey/internal/change"
)

const minPieceCapacity = 32 << 10

// rowSplitter receives the output of COPY, one row per Write, and appends each row to its destination's piece.
type rowSplitter struct {
	copy      *tableCopy
	chunk     chunk
	values    []change.Value
	pieces    [][]byte
	byteCount int64
}

func (s *rowSplitter) isOversized() bool {
	return s.byteCount > oversizedChunkBytes && s.chunk.endBlock-s.chunk.firstBlock > 1
}

func (s *rowSplitter) Write(message []byte) (int, error) {
	row := bytes.TrimPrefix(message, []byte(change.CopyHeader))
	if string(row) == change.CopyTrailer {
		return len(message), nil
	}
	if s.byteCount += int64(len(row)); s.isOversized() {
		return len(message), nil
	}
	if err := change.ParseCopyRow(row, s.values); err != nil {
		return 0, err
	}
	location, err := s.copy.reader.Schema.LocateRow(s.copy.table, s.values)
	if err != nil {
		return 0, err
	}
	if location.IsMisplaced {
		return 0, fmt.Errorf("a row in blocks %d to %d has a shard key that belongs to another shard; move it there or delete it", s.chunk.firstBlock, s.chunk.endBlock)
	}
	if s.copy.ranges.Contains(location.Range) && s.chunk.isNeeded[location.PeerIndex] {
		s.pieces[location.PeerIndex] = appendPooled(s.pieces[location.PeerIndex], row)
	}
	return len(message), nil
}

// appendPooled is append for a piece that is nil or from pool.Get. It doubles the capacity, which pool.Buffer would quadruple.
func appendPooled(piece, row []byte) []byte {
	if length := len(piece) + len(row); length > cap(piece) {
		grown := pool.Get(max(length, minPieceCapacity))[:len(piece)]
		copy(grown, piece)
		pool.Put(piece)
		piece = grown
	}
	return append(piece, row...)
}
