package change

import (
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A writer that moves follower rows to a parked table logs two messages with ParkingMessagePrefix around
// their deletion, of which the first has the content ParkingBegin. Those deletes are no changes of owned rows.
const (
	ParkingMessagePrefix = "pgrekey_parking"
	ParkingBegin         = "begin"
)

// ParkingOrigin is the replication origin of those deletes, but not of their transaction.
const ParkingOrigin = OriginPrefix + "parking"

// DescribeParkedTable returns the part of definition's Table in NewSchema that determines its parked table.
func DescribeParkedTable(shardMap *shardmap.Map, definition *catalog.Table) *Table {
	table := &Table{Table: definition, QuotedName: definition.FormatName(), Columns: definition.ListStoredColumns()}
	for index := range shardMap.Tables {
		if earlier := &shardMap.Tables[index]; earlier.Schema == definition.Schema && earlier.Name == definition.Name {
			break
		} else if !earlier.IsReference && !earlier.IsPartitioned {
			table.Index++
		}
	}
	return table
}
