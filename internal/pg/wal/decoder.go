package wal

import (
	"encoding/binary"
	"slices"
)

// PageBytes is the only wal_block_size that BackwardDecoder supports.
const PageBytes = 8192

const (
	shortPageHeaderBytes = 24
	longPageHeaderBytes  = 40
	pageContinuesRecord  = 0x01
	pageHasLongHeader    = 0x02
	recordAlignment      = 8
	// maxContinuationBytes bounds memory. A row change is much smaller.
	maxContinuationBytes = 1 << 20
)

// BackwardDecoder decodes a log from its end towards its start.
type BackwardDecoder struct {
	// continuation is the end of the record that begins before the previous chunk.
	continuation []byte
	payload      []byte
}

// DecodeChunk returns the records that begin in chunk, newest first. position is the
// page-aligned LSN of chunk, and chunk ends where that of the previous call began.
// validBytes is less than len(chunk) if a page is not the expected one, as after
// a segment switch or in a recycled file; the rest of chunk is then ignored.
func (d *BackwardDecoder) DecodeChunk(position uint64, chunk []byte) (records []Record, validBytes int) {
	payload, firstOffset := d.payload[:0], 0
	for page := range slices.Chunk(chunk, PageBytes) {
		//nolint:gosec // Not negative.
		if len(page) < longPageHeaderBytes || binary.LittleEndian.Uint64(page[8:]) != position+uint64(validBytes) {
			d.continuation = nil
			break
		}
		headerBytes := shortPageHeaderBytes
		if page[2]&pageHasLongHeader != 0 {
			headerBytes = longPageHeaderBytes
		}
		if validBytes == 0 && page[2]&pageContinuesRecord != 0 {
			firstOffset = alignOffset(int(binary.LittleEndian.Uint32(page[16:])))
		}
		payload, validBytes = append(payload, page[headerBytes:]...), validBytes+len(page)
	}
	payload = append(payload, d.continuation...)
	d.payload, d.continuation = payload, slices.Clone(payload[:min(firstOffset, len(payload), maxContinuationBytes)])

	for offset := firstOffset; offset+recordHeaderBytes <= len(payload); {
		recordBytes := int(binary.LittleEndian.Uint32(payload[offset:]))
		if recordBytes < recordHeaderBytes || offset+recordBytes > len(payload) {
			break
		}
		if record := parseRecord(payload[offset : offset+recordBytes]); record.Kind != 0 {
			records = append(records, record)
		}
		offset += alignOffset(recordBytes)
	}
	slices.Reverse(records)
	return records, validBytes
}

func alignOffset(offset int) int { return (offset + recordAlignment - 1) &^ (recordAlignment - 1) }
