package oidmap

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"
)

// The binary formats of arrays and records contain the OIDs of their elements'
// types. The functions here translate them in place, and stop at malformed
// input, which its receiver then refuses.

// The values of object.Kind whose binary format can contain an OID.
const (
	kindArray      = "a"
	kindComposite  = "c"
	kindDomain     = "d"
	kindMultirange = "m"
	kindRange      = "r"
)

// maxValueDepth bounds the recursion. It exceeds the nesting of real types.
const maxValueDepth = 100

// CanContainOIDs reports whether TranslateValue can change a value of a type.
func CanContainOIDs(typeOID uint32) bool {
	return typeOID >= FirstUserOID || typeOID == pgtype.RecordOID || typeOID == pgtype.RecordArrayOID
}

// TranslateValue translates the type OIDs inside a binary value. typeOID is not translated yet.
func (t *Translator) TranslateValue(typeOID uint32, value []byte) {
	t.translateValue(typeOID, value, 0)
}

func (t *Translator) translateValue(typeOID uint32, value []byte, depth int) {
	if !CanContainOIDs(typeOID) || depth > maxValueDepth {
		return
	}
	described := t.objects[typeOID]
	translateInner := func(inner []byte) { t.translateValue(described.InnerOID, inner, depth+1) }
	switch kind := described.Kind; {
	case kind == kindArray, typeOID == pgtype.RecordArrayOID:
		if elementType, elements := splitArray(value); elementType != nil {
			described.InnerOID = binary.BigEndian.Uint32(elementType)
			t.TranslateOIDList(elementType)
			visitValues(elements, translateInner)
		}
	case kind == kindComposite, typeOID == pgtype.RecordOID:
		for rest := skipBytes(value, 4); len(rest) >= 8; {
			described.InnerOID = binary.BigEndian.Uint32(rest)
			t.TranslateOIDList(rest[:4])
			var field []byte
			field, rest = cutValue(rest[4:])
			translateInner(field)
		}
	case kind == kindDomain:
		translateInner(value)
	case kind == kindRange:
		visitValues(skipBytes(value, 1), translateInner)
	case kind == kindMultirange:
		visitValues(skipBytes(value, 4), translateInner)
	}
}

// TranslateNumbers translates a binary integer or OID, or the elements of an array of them, that is the OID of a known object.
func (t *Translator) TranslateNumbers(value []byte, isArray bool) {
	switch {
	case isArray:
		_, elements := splitArray(value)
		visitValues(elements, func(element []byte) { t.TranslateNumbers(element, false) })
	case len(value) == 8 && binary.BigEndian.Uint32(value) == 0:
		t.TranslateNumbers(value[4:], false)
	case len(value) == 4:
		binary.BigEndian.PutUint32(value, t.findOID(binary.BigEndian.Uint32(value)))
	}
}

// splitArray returns the four bytes of the element type and the list of elements, or nil.
func splitArray(array []byte) (elementType, elements []byte) {
	const headerBytes, dimensionBytes = 12, 8
	if len(array) < headerBytes {
		return nil, nil
	}
	return array[8:headerBytes], skipBytes(array, headerBytes+dimensionBytes*int(binary.BigEndian.Uint32(array)))
}

func skipBytes(data []byte, count int) []byte { return data[min(count, len(data)):] }

// cutValue splits data after its first length-prefixed value, which is nil for NULL.
func cutValue(data []byte) (value, rest []byte) {
	length := int(int32(binary.BigEndian.Uint32(data))) //nolint:gosec // Two's complement.
	if rest = data[4:]; length < 0 {
		return nil, rest
	}
	return rest[:min(length, len(rest))], skipBytes(rest, length)
}

func visitValues(list []byte, visit func([]byte)) {
	for len(list) >= 4 {
		var value []byte
		value, list = cutValue(list)
		visit(value)
	}
}
