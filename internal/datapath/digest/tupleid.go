package digest

import (
	"encoding/binary"
	"fmt"
)

// TupleID is the physical address of a row: the 48 bits of its ctid, with parkedFlag if it is in the parked table.
type TupleID uint64

const (
	offsetBitCount = 16
	// parkedFlag is above the largest offset of any block size.
	parkedFlag TupleID = 1 << (offsetBitCount - 1)
)

// DecodeTupleID requires that ctid begins with a value of type tid in binary format.
func DecodeTupleID(ctid []byte, isParked bool) TupleID {
	id := TupleID(binary.BigEndian.Uint32(ctid))<<offsetBitCount | TupleID(binary.BigEndian.Uint16(ctid[4:]))
	if isParked {
		id |= parkedFlag
	}
	return id
}

func (id TupleID) appendTo(batch []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(batch, uint32(id>>offsetBitCount)), uint16(id)) //nolint:gosec // 48 bits.
}

// IsParked reports whether the row is in the parked table.
func (id TupleID) IsParked() bool { return id&parkedFlag != 0 }

// FormatCTID returns the text of the row's ctid.
func (id TupleID) FormatCTID() string {
	return fmt.Sprintf("(%d,%d)", id>>offsetBitCount, id&(parkedFlag-1))
}
