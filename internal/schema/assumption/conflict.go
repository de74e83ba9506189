package assumption

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// maxValueLength is the number of characters that a description has of each value.
const maxValueLength = 64

// conflictFinder reads the rows of a suspect of a unique index or an exclusion constraint.
type conflictFinder struct {
	shards *shardSet
	index  *index
	// labelSQL is a result of formatRowLabel.
	labelSQL string
}

func newConflictFinder(shards *shardSet, definition *index) conflictFinder {
	var expressions []string
	for _, column := range definition.Columns {
		expressions = append(expressions, column.Expression)
	}
	return conflictFinder{shards: shards, index: definition, labelSQL: formatRowLabel(shards.shardMap, definition.Table, expressions...)}
}

// describeRows locks both rows if isExact is true. One row that moves between the shards cannot be locked on both,
// because its deletion keeps the row lock while it is prepared.
func (f conflictFinder) describeRows(ctx context.Context, suspect Violation, isExact bool) (string, error) {
	formatQuery := func(condition string) string {
		query := "SELECT " + f.labelSQL + " " + f.index.formatSource(condition) + " LIMIT 1"
		if isExact {
			query += " FOR SHARE"
		}
		return query
	}
	first, second := f.shards.findShard(suspect.Shards[0]), f.shards.findShard(suspect.Shards[1])
	if err := second.connectForLookups(ctx); err != nil { // The first lock is not held during a handshake.
		return "", err
	}
	var secondLabel string
	firstLabel, err := first.lookUpRow(ctx, formatQuery(f.formatEquality(suspect.Key)), func() (err error) {
		secondLabel, err = second.lookUpRow(ctx, formatQuery(f.index.formatConflict(suspect.Key)), nil)
		return err
	})
	if err != nil || secondLabel == "" {
		return "", err
	}
	if first.index > second.index {
		first, firstLabel, second, secondLabel = second, secondLabel, first, firstLabel
	}
	return fmt.Sprintf("row %s on %s conflicts with row %s on %s", firstLabel, first.name, secondLabel, second.name), nil
}

// formatEquality returns the condition that a row has values.
func (f conflictFinder) formatEquality(values key) string {
	return f.index.joinColumns(" AND ", func(columnIndex int, column indexColumn) string {
		conflict := column.formatConflict(values[columnIndex])
		if column.Operators.Before != "" {
			return conflict
		}
		if strings.HasSuffix(column.Operators.Conflict, ".<>)") { // Under the other operators, a value conflicts with itself.
			conflict = "true"
		}
		return fmt.Sprintf("%s AND (%s)::text = %s", conflict, column.Expression, sqltext.QuoteLiteral(*values[columnIndex]))
	})
}

func findTable(shardMap *shardmap.Map, tableName string) *catalog.Table {
	return &shardMap.Tables[slices.IndexFunc(shardMap.Tables, func(table catalog.Table) bool { return table.FormatName() == tableName })]
}

// formatRowLabel returns SQL for a text such as "(id=1, tenant_id=2)", with a row's primary key, both shard keys and expressions.
func formatRowLabel(shardMap *shardmap.Map, tableName string, expressions ...string) string {
	names := slices.Clone(findTable(shardMap, tableName).PrimaryKey)
	for _, layout := range shardMap.ListLayouts() {
		for _, column := range layout.TableKeys[tableName].Columns {
			names = append(names, column.Name)
		}
	}
	var parts []string
	isAdded := map[string]bool{}
	addPart := func(label, sql string) {
		if !isAdded[label] {
			prefix := sqltext.QuoteLiteral(label + "=")
			parts = append(parts, fmt.Sprintf("%s || left(coalesce((%s)::text, 'NULL'), %d)", prefix, sql, maxValueLength))
		}
		isAdded[label], isAdded[sql] = true, true
	}
	for _, name := range names {
		addPart(name, sqltext.QuoteIdentifier(name))
	}
	for _, expression := range expressions {
		addPart(expression, expression)
	}
	return "concat('(', concat_ws(', ', " + strings.Join(parts, ", ") + "), ')')"
}
