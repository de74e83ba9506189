package sqlroute

import (
	"encoding/binary"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// LocatedRow identifies the row whose unique key a probe gives, directly or by a foreign key.
// Unlike Route.LocatorHash, it is equal only for equal keys. The zero value identifies no row.
type LocatedRow struct {
	uniqueKey *catalog.UniqueIndex
	values    string
}

// recordLocatedRow sets Route.LocatedRow and Route.IsLocatedRowTarget. Each column of key must have one exact value.
func (r *tableReference) recordLocatedRow(key locator, in inputs) {
	values := make([]byte, 0, 128)
	for _, column := range key.columns {
		value, _ := r.findConstraint(column).evaluateSingle(in)
		values = append(append(values, value.valueType...), 0)
		values = append(binary.AppendVarint(values, value.integer), value.uuid[:]...)
		values = append(binary.AppendUvarint(values, uint64(len(value.text))), value.text...)
	}
	in.route.LocatedRow, in.route.IsLocatedRowTarget = LocatedRow{key.uniqueKey, string(values)}, key.foreignKeyColumns == nil
}
