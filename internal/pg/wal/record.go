// Package wal extracts row changes and commit times from the physical log of
// PostgreSQL 15 to 18 on a little-endian server. It does no I/O.
//
// The formats are those of access/xlogrecord.h, access/xlog_internal.h and
// access/heapam_xlog.h. The result serves statistics only: invalid input is skipped.
package wal

import (
	"encoding/binary"
	"hash/crc32"
	"time"
)

// Kind is the type of a Record.
type Kind uint8

// The kinds of records that the package decodes.
const (
	KindInsert Kind = iota + 1
	KindUpdate
	KindDelete
	KindCommit
)

// Tuple is the address of one version of a row.
type Tuple struct {
	FileNode, Block uint32
	Offset          uint16
}

// Record is one row change or one commit. Of an insert of several rows, it has the first.
type Record struct {
	Kind          Kind
	TransactionID uint32
	DatabaseOID   uint32
	// Old is set for an update or a delete, and New for an update or an insert.
	Old, New Tuple
	// CommitTime is the server's clock at a commit.
	CommitTime time.Time
}

const (
	recordHeaderBytes = 24
	checksumOffset    = 20

	managerTransaction = 1
	managerHeap2       = 9
	managerHeap        = 10

	operationMask           = 0x70
	operationCommit         = 0x00
	operationCommitPrepared = 0x30
	operationInsert         = 0x00
	operationDelete         = 0x10
	operationUpdate         = 0x20
	operationHOTUpdate      = 0x40
	operationMultiInsert    = 0x50
	infoInitializesPage     = 0x80

	headerShortData     = 255
	headerLongData      = 254
	headerOrigin        = 253
	headerTransactionID = 252

	blockHasImage        = 0x10
	blockHasSameRelation = 0x80
	imageHasHole         = 0x01
	imageCompressionMask = 0x04 | 0x08 | 0x10

	// postgresEpochSeconds is the Unix time of 2000-01-01.
	postgresEpochSeconds = 946684800
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// cursor reads little-endian integers. Past the end of data it returns zeros.
type cursor struct{ data []byte }

func (c *cursor) skipBytes(byteCount int) { c.data = c.data[min(byteCount, len(c.data)):] }

func (c *cursor) readInteger(byteCount int) uint32 {
	var buffer [4]byte
	copy(buffer[:byteCount], c.data)
	c.skipBytes(byteCount)
	return binary.LittleEndian.Uint32(buffer[:])
}

// recordBody is a record after its fixed header.
type recordBody struct {
	databaseOID, fileNode uint32
	// blocks has the block references 0 and 1. Without a reference 1, both are reference 0.
	blocks   [2]uint32
	mainData []byte
}

func parseBody(data []byte) (body recordBody) {
	for headers := (cursor{data}); len(headers.data) > 0; {
		switch id := headers.readInteger(1); id {
		case headerShortData, headerLongData:
			lengthBytes := 1
			if id == headerLongData {
				lengthBytes = 4
			}
			body.mainData = data[len(data)-min(int(headers.readInteger(lengthBytes)), len(data)):]
			return body
		case headerOrigin:
			headers.skipBytes(2)
		case headerTransactionID:
			headers.skipBytes(4)
		default:
			if block := body.readBlockHeader(&headers); id == 0 {
				body.blocks = [2]uint32{block, block}
			} else if id == 1 {
				body.blocks[1] = block
			}
		}
	}
	return body
}

func (b *recordBody) readBlockHeader(headers *cursor) (block uint32) {
	flags := headers.readInteger(1)
	headers.skipBytes(2) // The length of the block's data.
	if flags&blockHasImage != 0 {
		headers.skipBytes(4) // The length of the image and the offset of its hole.
		if imageFlags := headers.readInteger(1); imageFlags&imageHasHole != 0 && imageFlags&imageCompressionMask != 0 {
			headers.skipBytes(2)
		}
	}
	if flags&blockHasSameRelation == 0 {
		headers.skipBytes(4) // The tablespace.
		b.databaseOID, b.fileNode = headers.readInteger(4), headers.readInteger(4)
	}
	return headers.readInteger(4)
}

// readTuple returns the tuple in block reference blockIndex whose offset number is at dataOffset of the main data.
func (b *recordBody) readTuple(blockIndex, dataOffset int) Tuple {
	fields := cursor{b.mainData}
	fields.skipBytes(dataOffset)
	return Tuple{b.fileNode, b.blocks[blockIndex], uint16(fields.readInteger(2))} //nolint:gosec // Two bytes.
}

// parseRecord decodes one whole record. The Kind of the result is 0 if the record has another type or a wrong checksum.
func parseRecord(data []byte) (record Record) {
	info, manager := data[16], data[17]
	if manager != managerHeap && manager != managerHeap2 && manager != managerTransaction {
		return record
	}
	checksum := crc32.Update(crc32.Checksum(data[recordHeaderBytes:], castagnoliTable), castagnoliTable, data[:checksumOffset])
	if checksum != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return record
	}
	body := parseBody(data[recordHeaderBytes:])
	record.TransactionID, record.DatabaseOID = binary.LittleEndian.Uint32(data[4:]), body.databaseOID
	switch operation := info & operationMask; {
	case manager == managerTransaction && (operation == operationCommit || operation == operationCommitPrepared) && len(body.mainData) >= 8:
		microseconds := int64(binary.LittleEndian.Uint64(body.mainData)) //nolint:gosec // Two's complement.
		record.Kind, record.CommitTime = KindCommit, time.UnixMicro(postgresEpochSeconds*1e6+microseconds)
	case manager == managerHeap && operation == operationInsert:
		record.Kind, record.New = KindInsert, body.readTuple(0, 0)
	case manager == managerHeap && operation == operationDelete:
		record.Kind, record.Old = KindDelete, body.readTuple(0, 4)
	case manager == managerHeap && (operation == operationUpdate || operation == operationHOTUpdate):
		record.Kind, record.Old, record.New = KindUpdate, body.readTuple(1, 4), body.readTuple(0, 12)
	case manager == managerHeap2 && operation == operationMultiInsert:
		record.Kind, record.New = KindInsert, body.readTuple(0, 4)
		if info&infoInitializesPage != 0 {
			record.New.Offset = 1
		}
	}
	return record
}
