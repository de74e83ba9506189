package checker

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// partitionBlockLength is the number of consecutive seeded ids in one partition. A list query spans at most two blocks.
const partitionBlockLength = 64 * history.ListWindow

// Partition is the rows that one of Count checkers is responsible for. The zero value has all rows.
// Partition 0 has every inserted row, because an insert without a reply has no id to partition by.
type Partition struct{ Index, Count int }

func (p Partition) findIndex(id int64) int {
	if id >= 0 || p.Count == 0 {
		return 0
	}
	return int(-id / partitionBlockLength % int64(p.Count))
}

func (p Partition) containsID(id int64) bool { return p.findIndex(id) == p.Index }

// formatCondition returns containsID as an SQL condition on column.
func (p Partition) formatCondition(column string) string {
	return fmt.Sprintf("greatest(-%s, 0) / %d %% %d = %d", column, partitionBlockLength, max(p.Count, 1), p.Index)
}

// listIndexes returns the partitions of the highest and the lowest id that operation can select.
func (p Partition) listIndexes(operation *history.Operation) [2]int {
	lowestID := operation.Key.ID
	if operation.Kind == history.KindList {
		lowestID -= history.ListWindow - 1
	}
	return [2]int{p.findIndex(operation.Key.ID), p.findIndex(lowestID)}
}

// isCheckedElsewhere reports whether the row with id is in another partition that also receives operation.
func (p Partition) isCheckedElsewhere(operation *history.Operation, id int64) bool {
	indexes := p.listIndexes(operation)
	return !p.containsID(id) && slices.Contains(indexes[:], p.findIndex(id))
}

// SelectOperations returns the operations that Check needs for the partition.
func (p Partition) SelectOperations(operations history.History) (selected history.History) {
	for index := range operations {
		if indexes := p.listIndexes(&operations[index]); slices.Contains(indexes[:], p.Index) {
			selected = append(selected, operations[index])
		}
	}
	return selected
}
