package fence

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// formatRangeChecks returns the statements of the row trigger that refuse the new values that would stop a stream.
func (i *installer) formatRangeChecks(table *catalog.Table) string {
	var checks strings.Builder
	for _, column := range table.ListStoredColumns() {
		if condition := column.FormatRangeViolation(); condition != "" && i.rangeLayout != nil {
			fmt.Fprintf(&checks, `IF %s THEN
        PERFORM pgrekey.raise_refusal('0A000', pg_catalog.format(
            'a move cannot copy the new value of column "%%s" of table %%s, which is not valid input for its type', %s, TG_RELID::regclass));
    END IF;`, condition, sqltext.QuoteLiteral(column.Name))
		}
	}
	return checks.String()
}
