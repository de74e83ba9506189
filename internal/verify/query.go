package verify

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// bucketCount divides a differing range, so that only a few rows' identities have to be listed.
const bucketCount = 16384

// formatScanQuery returns a query for (key, row count, checksum) of the rows in
// ranges whose ctid is from $1 to before $2. relation is table or its parked rows.
func formatScanQuery(schema *change.Schema, table *catalog.Table, relation string, scan *moverpb.Scan, ranges shardmap.RangeSet) string {
	name := table.FormatName()
	hash := formatRowHash(table, int(scan.GetOldestServerVersion()))
	rangeIndex, condition := "0", "true"
	if !table.IsReference {
		rangeIndex = fence.FormatRangeExpression(schema.RangeLayout, schema.RangeLayout.TableKeys[name].FormatIDExpression(""))
		if ranges.CountRanges() < schema.RangeLayout.CountRanges() {
			condition = fence.FormatMembershipCondition(ranges, rangeIndex)
		}
		// Sums are compared by layout, where a row on the wrong shard would otherwise cancel out.
		hash += " # (NOT " + fence.FormatPlacementCondition(schema.OwnLayout, schema.Shard, name, "") + ")::integer::bigint"
	}
	identity := formatIdentity(table, schema)
	bucket := fmt.Sprintf(`(hashtext(%s COLLATE "C") & %d)`, identity, bucketCount-1)
	key := rangeIndex + "::integer"
	switch scan.GetGrouping() {
	case moverpb.Scan_GROUPING_BUCKET:
		key = bucket
	case moverpb.Scan_GROUPING_ROW:
		key = identity
		condition += fmt.Sprintf(" AND %s = ANY (%s::integer[])", bucket, postgres.QuoteLiteral("{"+strings.Join(scan.GetBuckets(), ",")+"}"))
	case moverpb.Scan_GROUPING_RANGE:
	}
	return fmt.Sprintf(`SELECT key::text, row_count, ((total %% 18446744073709551616 + 18446744073709551616) %% 18446744073709551616)::text
		FROM (SELECT %s, count(*), sum(%s) FROM ONLY %s WHERE ctid >= $1 AND ctid < $2 AND %s GROUP BY 1) AS grouped (key, row_count, total)`,
		key, hash, relation, condition)
}

// formatRowHash hashes the binary form of a row, which unlike the text form does
// not depend on session settings, and unlike hash_record keeps unequal numerics
// apart. The binary form contains type OIDs, so user-defined types are cast to text.
func formatRowHash(table *catalog.Table, oldestServerVersion int) string {
	var fields []string
	for _, column := range table.ListStoredColumns() {
		field := postgres.QuoteIdentifier(column.Name)
		if column.BuiltInTypeOID == 0 {
			field = "ROW(" + field + ")::text" // The type's output function. A user's cast could hide a difference.
		}
		fields = append(fields, field)
	}
	record := "record_send(ROW(" + strings.Join(fields, ", ") + "))"
	if oldestServerVersion >= 18 {
		return "hashbyteaextended(" + record + ", 0)"
	}
	return "('x' || encode(substr(sha256(" + record + "), 1, 8), 'hex'))::bit(64)::bigint"
}

// formatIdentity returns the SQL for text such as "id=7, tenant_id=2" that names a row.
func formatIdentity(table *catalog.Table, schema *change.Schema) string {
	name := table.FormatName()
	oldLayout := schema.PeerLayout
	if schema.IsForward() {
		oldLayout = schema.OwnLayout
	}
	columns := table.ListIdentityColumns(oldLayout.TableKeys[name], schema.RangeLayout.TableKeys[name])
	terms := make([]string, len(columns))
	for index, column := range columns {
		terms[index] = fmt.Sprintf(`%s || coalesce(%s::text COLLATE "C", 'NULL')`, postgres.QuoteLiteral(column+"="), postgres.QuoteIdentifier(column))
	}
	return "(" + strings.Join(terms, " || ', ' || ") + ")"
}
