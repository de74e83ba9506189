package placement

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// CheckTableKeys fails unless layout places each table of overrides by the columns that they name. It ignores a dropped table.
func CheckTableKeys(tables []catalog.Table, overrides []catalog.TableKey, layout *shardmap.Layout) error {
	for _, override := range overrides {
		table, err := catalog.ResolveTable(tables, override.Table)
		if err != nil {
			continue
		}
		var columns []string
		for _, column := range layout.TableKeys[table.FormatName()].Columns {
			columns = append(columns, column.Name)
		}
		if !slices.Equal(columns, override.Columns) {
			return fmt.Errorf("--table-key %s conflicts with the key %q of table %s", override.Table, columns, table.FormatName())
		}
	}
	return nil
}
