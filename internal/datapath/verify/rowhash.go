package verify

import (
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// formatRowHash returns the SQL for a hash of everything that a client can read of a row of relation, which is table or its
// parked table. The result is equal on all supported versions, given the settings of postgres.Connector.BuildConfig.
// hash_record would equate unequal numerics.
func formatRowHash(table *catalog.Table, relation string, verification *shardmap.Verification) string {
	var fields []string
	for _, column := range verification.ListComparedColumns(table) {
		operand := sqltext.QuoteIdentifier(column.Name)
		switch {
		case column.IsVirtual: // Built-in functions compute it from the other columns.
			continue
		case column.IsGenerated && relation != table.FormatName(): // A parked row gets this value when it returns to the table.
			operand = "(" + column.GenerationSQL + ")::" + column.TypeName
		}
		fields = append(fields, column.FormatCanonicalValue(operand))
	}
	record := "record_send(ROW(" + strings.Join(fields, ", ") + "))"
	if verification.OldestServerVersion >= 18 {
		return "hashbyteaextended(" + record + ", 0)"
	}
	return "hash_array_extended(ARRAY[" + record + "], 0)" // SQL cannot call the hash function of bytea directly.
}
