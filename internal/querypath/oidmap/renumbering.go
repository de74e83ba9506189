package oidmap

import (
	"encoding/binary"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// Renumbering converts one shard's column numbers to those of a model shard. It has the tables in which they differ, by the shard's OID.
// It stays right when both shards add or drop a column. An empty Renumbering means that the numbers are unknown.
type Renumbering map[uint32]droppedNumbers

// droppedNumbers has the sorted numbers of a table's dropped columns.
type droppedNumbers struct{ own, model []int }

// NewRenumbering returns nil if every table of both lists has the same numbers.
func NewRenumbering(ownTables, modelTables []catalog.ColumnNumbers) (renumbering Renumbering) {
	modelsByName := map[string]catalog.ColumnNumbers{}
	for _, table := range modelTables {
		modelsByName[table.Table] = table
	}
	for _, own := range ownTables {
		// With unequal counts, DDL has run between the two reads.
		model, isFound := modelsByName[own.Table]
		if !isFound || own.ColumnCount != model.ColumnCount || slices.Equal(own.Dropped, model.Dropped) {
			continue
		}
		if renumbering == nil {
			renumbering = Renumbering{}
		}
		renumbering[own.OID] = droppedNumbers{own: own.Dropped, model: model.Dropped}
	}
	return renumbering
}

// TranslateColumn translates, in place, the number in the six bytes of a RowDescription that have a table's OID and a column's number.
// If the numbers are unknown it clears the bytes, as for a computed column.
func (r Renumbering) TranslateColumn(column []byte) {
	if len(r) == 0 {
		clear(column)
	}
	dropped, isFound := r[binary.BigEndian.Uint32(column)]
	number := int(int16(binary.BigEndian.Uint16(column[4:]))) //nolint:gosec // Two's complement.
	if !isFound || number <= 0 {
		return
	}
	earlierCount, _ := slices.BinarySearch(dropped.own, number)
	number -= earlierCount
	for _, skipped := range dropped.model {
		if skipped <= number {
			number++
		}
	}
	binary.BigEndian.PutUint16(column[4:], uint16(number)) //nolint:gosec // At most 3200.
}
