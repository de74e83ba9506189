package fence

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// formatEarlyFilterFunction returns the statement that replaces the function of fencesql.FormatEarlyFilter.
// It also exists outside a move, so that a router with a stale map gets CodeNotOwner.
func (i *installer) formatEarlyFilterFunction(tableName string) string {
	var membership string
	if i.assertedLayout != nil {
		key := i.assertedLayout.TableKeys[tableName]
		key.Columns = slices.Clone(key.Columns)
		for index := range key.Columns {
			key.Columns[index].Name = fmt.Sprint("f", index+1)
		}
		membership = fmt.Sprintf("IF layout_id = %d THEN RETURN pg_catalog.get_bit(ranges, %s) = 1; END IF;",
			i.assertedLayout.ID, fencesql.FormatRangeCall(i.assertedLayout.ID, key, "row_key."))
	}
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION %s(layout_id integer, ranges varbit, row_key record) RETURNS boolean
		LANGUAGE plpgsql STABLE PARALLEL SAFE COST 0.01 AS %s`,
		fencesql.FormatEarlyFilterName(tableName), sqltext.QuoteLiteral("BEGIN "+membership+" "+refuseLayout+" END"))
}
