package verify

import (
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// formatRowHash returns the SQL for a hash of everything that a client can read of a row of relation, which is table or its
// parked table. The result is equal on all supported versions, given the settings of postgres.Connector.BuildConfig.
// hash_record would equate unequal numerics.
func formatRowHash(table *catalog.Table, relation string, verification *shardmap.Verification) string {
	var fields []string
	hasLargeField := false
	for _, column := range verification.ListComparedColumns(table) {
		operand := sqltext.QuoteIdentifier(column.Name)
		switch {
		case column.IsVirtual: // Built-in functions compute it from the other columns.
			continue
		case column.IsGenerated && relation != table.FormatName(): // A parked row gets this value when it returns to the table.
			operand = "(" + column.GenerationSQL + ")::" + column.TypeName
		}
		field := column.FormatCanonicalValue(operand)
		// A record is limited to 1 GB, and so is each value. At most one large value is therefore hashed with the others.
		switch {
		case column.BuiltInTypeOID == pgtype.TextOID || column.BuiltInTypeOID == pgtype.VarcharOID:
			field = "hashtextextended(" + field + ` COLLATE "C", 0)`
		case !column.IsToastable || column.BuiltInTypeOID == pgtype.NumericOID:
		case hasLargeField:
			field = formatRecordHash(field, verification)
		default:
			hasLargeField = true
		}
		fields = append(fields, field)
	}
	return formatRecordHash(strings.Join(fields, ", "), verification)
}

func formatRecordHash(fieldList string, verification *shardmap.Verification) string {
	record := "record_send(ROW(" + fieldList + "))"
	if verification.OldestServerVersion >= 18 {
		return "hashbyteaextended(" + record + ", 0)"
	}
	return "hash_array_extended(ARRAY[" + record + "], 0)" // SQL cannot call the hash function of bytea directly.
}
