package workload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

// Shape is the size and type of an invoice's payload.
type Shape string

// The row shapes. The first three make rows of 3.3 KB.
const (
	ShapeText       Shape = "text"        // Text that PostgreSQL compresses about 2x.
	ShapeRandomText Shape = "random-text" // Hexadecimal text that PostgreSQL cannot compress.
	ShapeJSONB      Shape = "jsonb"       // An array of small objects in the column details.
	ShapeNarrow     Shape = "narrow"      // About 100 bytes of values, 140 in binary COPY format.
	// ShapeApplication is invoices of about 500 bytes that all have lines. Most writes are transactions of three statements.
	ShapeApplication Shape = "application"
)

// Shapes lists every Shape.
var Shapes = []Shape{ShapeText, ShapeRandomText, ShapeJSONB, ShapeNarrow, ShapeApplication}

const (
	widePayloadBytes        = 3200
	narrowPayloadBytes      = 16
	applicationPayloadBytes = 384
	// lineBytes is the binary COPY size of a line.
	lineBytes = 78
	// fixedRowBytes is the binary COPY size of an invoice without its payload.
	fixedRowBytes = 134
)

var phrases = []string{
	" professional services rendered in ", " monthly subscription for the plan ",
	" payable within thirty days after ", " shipping and handling of the order ",
}

// Validate returns an error unless s is in Shapes.
func (s Shape) Validate() error {
	if !slices.Contains(Shapes, s) {
		return fmt.Errorf("the row shape is %q; it must be one of %v", s, Shapes)
	}
	return nil
}

// GetRowBytes returns the approximate binary COPY size of an invoice, with its lines if every invoice has some.
func (s Shape) GetRowBytes() int64 {
	switch s {
	case ShapeNarrow:
		return fixedRowBytes + narrowPayloadBytes
	case ShapeApplication:
		return fixedRowBytes + applicationPayloadBytes + lineCount*lineBytes
	default:
		return fixedRowBytes + widePayloadBytes
	}
}

// hasSeededLines reports whether the seeded invoice id has lines.
func (s Shape) hasSeededLines(id int64) bool { return s == ShapeApplication || id%lineInterval == 0 }

// appendPayload appends the payload that seed determines. JSON is in the form
// in which PostgreSQL prints jsonb, so that its digest survives a round trip.
func (s Shape) appendPayload(buffer []byte, seed int64) []byte {
	random := rand.NewPCG(uint64(seed), 1) //nolint:gosec // Any bit pattern is a valid seed.
	appendHex := func(wordCount int) {
		var word [8]byte
		for range wordCount {
			binary.LittleEndian.PutUint64(word[:], random.Uint64())
			buffer = hex.AppendEncode(buffer, word[:])
		}
	}
	end := len(buffer) + widePayloadBytes
	switch s {
	case ShapeNarrow:
		appendHex(narrowPayloadBytes / 16)
	case ShapeApplication:
		appendHex(applicationPayloadBytes / 16)
	case ShapeRandomText:
		appendHex(widePayloadBytes / 16)
	case ShapeText:
		for len(buffer) < end {
			appendHex(2)
			buffer = append(buffer, phrases[random.Uint64()%uint64(len(phrases))]...)
		}
		buffer = buffer[:end]
	case ShapeJSONB:
		for separator := "["; len(buffer) < end-64; separator = ", " {
			buffer = append(append(buffer, separator...), `{"sku": "`...)
			appendHex(3)
			buffer = append(append(buffer, `", "name": "`...), phrases[random.Uint64()%uint64(len(phrases))]...)
			buffer = append(strconv.AppendUint(append(buffer, `", "count": `...), random.Uint64()%1000, 10), '}')
		}
		buffer = append(buffer, ']')
	}
	return buffer
}

// splitPayload returns the values of the columns body and details.
func (s Shape) splitPayload(payload []byte) (body, details []byte) {
	if s == ShapeJSONB {
		return []byte{}, payload
	}
	return payload, nil
}
