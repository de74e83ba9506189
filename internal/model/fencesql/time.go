package fencesql

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// TimeCorrection gives an updated row whose Column has the shard's time that of the transaction. Table must have HasTimeWriter.
type TimeCorrection struct {
	Table  *catalog.Table
	Column *catalog.Column
}

// FormatSetTime returns the statement that sets the results of pgrekey.now() and pgrekey.statement_timestamp()
// to $1 and $2, until the end of the transaction. With checksDate, it fails if CURRENT_DATE is not the date of $1.
// The rows of checkedTables, which are root tables with HasTimeWriter, must then pass pgrekey.check_time.
// It also fails if one of convertedSettings has the text 'now'.
func FormatSetTime(corrections []TimeCorrection, checkedTables, convertedSettings []string, checksDate bool) string {
	sql := "SELECT pg_catalog.set_config('pgrekey.transaction_time', $1, true), pg_catalog.set_config('pgrekey.statement_time', $2, true)"
	if checksDate {
		sql += ", CURRENT_DATE = pgrekey.now()::pg_catalog.date OR pgrekey.refuse_changed_date()"
	}
	for _, name := range convertedSettings {
		sql += ", pgrekey.refuse_now_text(pg_catalog.current_setting(" + sqltext.QuoteLiteral(name) + ", true), 'text')"
	}
	if len(corrections)+len(checkedTables) == 0 {
		return sql
	}
	elements := make([]string, len(corrections))
	for index, correction := range corrections {
		formatRow := func(value string) string {
			return fmt.Sprintf("pg_catalog.json_build_object(%s, %s::%s)",
				sqltext.QuoteLiteral(correction.Column.Name), value, correction.Column.TypeName)
		}
		elements[index] = fmt.Sprintf("pg_catalog.json_build_array(%s, %s, %s)", sqltext.QuoteLiteral(correction.Table.GetRootName()),
			formatRow("pg_catalog.now()"), formatRow("pgrekey.now()"))
	}
	for _, table := range checkedTables {
		elements = append(elements, "pg_catalog.json_build_array("+sqltext.QuoteLiteral(table)+")")
	}
	return sql + ", pg_catalog.set_config('pgrekey.time_corrections', pg_catalog.to_json(ARRAY[" +
		strings.Join(elements, ", ") + "])::text, true)"
}
