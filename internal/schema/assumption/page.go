package assumption

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

const hashSize = 8

// page is a run of consecutive keys of a unique index on one shard.
type page struct {
	// previousKey precedes the page, and is nil at the start of the index.
	previousKey key
	maxKeyCount int64

	// hashes has hashSize bytes for each key that can conflict. keys has those keys, if they were requested.
	hashes []byte
	keys   []key
	// lastKey is nil if the page reaches the end of the index.
	lastKey key
}

// iterateHashes yields each hash with its index in keys.
func (p *page) iterateHashes() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for keyIndex := range len(p.hashes) / hashSize {
			if !yield(keyIndex, binary.BigEndian.Uint64(p.hashes[keyIndex*hashSize:])) {
				return
			}
		}
	}
}

// readContents sets the fields from hashes on.
func (p *page) readContents(ctx context.Context, source *shard, definition *index, includesKeys bool) error {
	return source.runScanQuery(ctx, func(ctx context.Context, tx pgx.Tx) error {
		return tx.QueryRow(ctx, p.formatQuery(definition, includesKeys), queryMode).Scan(&p.hashes, &p.keys, &p.lastKey)
	})
}

// formatQuery relies on UNION ALL to return its branches in order, as it does without parallel workers.
func (p *page) formatQuery(definition *index, includesKeys bool) string {
	values := definition.joinColumns(", ", func(_ int, column indexColumn) string { return column.formatValue(column.Expression) })
	order := definition.joinColumns(", ", func(_ int, column indexColumn) string { return column.formatOrder(column.Expression) })
	var branches []string
	for _, condition := range listRangesAfter(definition, p.previousKey) {
		source := definition.formatSource(condition)
		branches = append(branches, fmt.Sprintf("(SELECT %s %s ORDER BY %s LIMIT %d)", values, source, order, p.maxKeyCount))
	}
	formatNames := func(isText func(indexColumn) bool) string {
		return definition.joinColumns(", ", func(columnIndex int, column indexColumn) string {
			if isText(column) {
				return fmt.Sprintf("value%d::text", columnIndex)
			}
			return fmt.Sprint("value", columnIndex)
		})
	}
	names, texts := formatNames(func(indexColumn) bool { return false }), formatNames(func(indexColumn) bool { return true })
	hashInputs := formatNames(func(column indexColumn) bool { return !column.IsHashable })
	canConflict := fmt.Sprintf("(%t OR num_nulls(%s) = 0)", definition.NullsNotDistinct, names)
	return fmt.Sprintf(`WITH page (%[1]s) AS MATERIALIZED (SELECT * FROM (%[2]s) AS ranges LIMIT %[3]d)
		SELECT (SELECT string_agg(int8send(hash_record_extended(ROW(%[4]s), 0)), '') FROM page WHERE %[5]s),
			(SELECT json_agg(json_build_array(%[6]s)) FROM page WHERE %[5]s AND %[7]t),
			(SELECT json_build_array(%[6]s) FROM (TABLE page OFFSET %[3]d - 1) AS last_row)`,
		names, strings.Join(branches, " UNION ALL "), p.maxKeyCount, hashInputs, canConflict, texts, includesKeys)
}

// listRangesAfter returns conditions that are each one range of the index, and together select its keys after previousKey, in order.
// A row comparison would not do for columns with different directions or operator classes, or with NULLs.
func listRangesAfter(definition *index, previousKey key) (conditions []string) {
	if first := definition.Columns[0]; previousKey == nil && !definition.NullsNotDistinct && first.IsHashable {
		return []string{first.formatValue(first.Expression) + " IS NOT NULL"} // That test differs for a composite, which is not hashable.
	} else if previousKey == nil {
		return []string{"true"}
	}
	conditions = []string{"false"}
	var equalPrefix string
	for columnIndex, column := range definition.Columns {
		var ranges []string
		if text := previousKey[columnIndex]; text != nil {
			ranges = append(ranges, equalPrefix+column.formatComparison(column.Operators.After, sqltext.QuoteLiteral(*text)))
			if definition.NullsNotDistinct && !column.AreNullsFirst {
				ranges = append(ranges, equalPrefix+column.formatConflict(nil))
			}
		} else if column.AreNullsFirst {
			ranges = append(ranges, equalPrefix+column.formatValue(column.Expression)+" IS NOT NULL")
		}
		conditions = slices.Concat(ranges, conditions)
		equalPrefix += column.formatConflict(previousKey[columnIndex]) + " AND "
	}
	return conditions
}
