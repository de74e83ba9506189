package fence

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// exactTimestampPattern matches the types that keep microseconds. A rounded value can equal the shard's time without having read it.
var exactTimestampPattern = regexp.MustCompile(`^timestamp(?:\(6\))? with(out)? time zone$`)

// formatShardTimeCheck returns the statement of the row trigger that refuses a new value which is the start time of the shard's
// transaction, under fencesql.CheckedTimeSetting. A column that DDL without a router has renamed, retyped or dropped can disable it.
func formatShardTimeCheck(table *catalog.Table) string {
	var conditions []string
	for _, column := range table.Columns {
		match := exactTimestampPattern.FindStringSubmatch(column.GetBaseTypeName())
		if match == nil || column.IsGenerated {
			continue
		}
		shardTime := "CURRENT_TIMESTAMP"
		if match[1] != "" {
			shardTime = "LOCALTIMESTAMP"
		}
		conditions = append(conditions,
			fmt.Sprintf("NEW.%s = %s AND OLD.%[1]s IS DISTINCT FROM %[2]s", sqltext.QuoteIdentifier(column.Name), shardTime))
	}
	if conditions == nil {
		return ""
	}
	return fmt.Sprintf(`
    IF pg_catalog.current_setting('%s', true) <> '' THEN
        BEGIN
            IF %s THEN
                PERFORM pgrekey.refuse_shard_time(TG_TABLE_SCHEMA, TG_TABLE_NAME);
            END IF;
        EXCEPTION WHEN undefined_column OR undefined_function OR datatype_mismatch THEN
        END;
    END IF;`, fencesql.CheckedTimeSetting, strings.Join(conditions, " OR "))
}
