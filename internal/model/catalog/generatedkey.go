package catalog

import (
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// deparsedIdentifierPattern matches each string constant and identifier of deparsed SQL.
var deparsedIdentifierPattern = regexp.MustCompile(`'[^']*'|(?:"[^"]*")+|\w+`)

// FindGeneratedColumn returns a column of index whose default is a sequence value or a generated UUID, or nil.
// With such a column, index is a generated key: rows can conflict in it only if a statement supplies the column's value.
//
// A deferrable or exclusion constraint is no generated key, because the routers cannot check it across shards.
func (t *Table) FindGeneratedColumn(index *UniqueIndex) *Column {
	columnIndex := slices.IndexFunc(index.Columns, func(name string) bool { return t.FindColumn(name).HasUniqueDefault })
	if columnIndex < 0 || index.IsDeferrable || index.IsExclusion {
		return nil
	}
	return t.FindColumn(index.Columns[columnIndex])
}

// IterateGeneratedKeys yields each generated key of tables, with its table.
func IterateGeneratedKeys(tables []Table) iter.Seq2[*Table, *UniqueIndex] {
	return func(yield func(*Table, *UniqueIndex) bool) {
		for tableIndex := range tables {
			table := &tables[tableIndex]
			for position := range table.UniqueIndexes {
				if index := &table.UniqueIndexes[position]; table.FindGeneratedColumn(index) != nil && !yield(table, index) {
					return
				}
			}
		}
	}
}

// FormatExpressionList returns the comma-separated SQL of the index's columns and expressions.
func (i *UniqueIndex) FormatExpressionList() string { return strings.Join(i.Expressions, ", ") }

// FormatConflictScope returns the SQL condition that a row can conflict with another one in the unique index.
func (i *UniqueIndex) FormatConflictScope() string {
	if i.NullsNotDistinct {
		return i.FormatPredicate()
	}
	return i.FormatPredicate() + " AND num_nulls(" + i.FormatExpressionList() + ") = 0"
}

// ListKeyInputs returns the columns that can change a row's entry in index, a generated key. The generated column is first.
func (t *Table) ListKeyInputs(index *UniqueIndex) []string {
	generated := t.FindGeneratedColumn(index).Name
	return append([]string{generated}, slices.DeleteFunc(t.ListIndexInputs(index), func(name string) bool { return name == generated })...)
}

// ListIndexInputs returns the columns that the expressions and the predicate of index use.
func (t *Table) ListIndexInputs(index *UniqueIndex) (names []string) {
	identifiers := deparsedIdentifierPattern.FindAllString(index.FormatExpressionList()+" "+index.Predicate, -1)
	for _, column := range t.Columns {
		if slices.Contains(identifiers, column.Name) || slices.Contains(identifiers, sqltext.Identifier{column.Name}.Sanitize()) {
			names = append(names, column.Name)
		}
	}
	return names
}

// ComputeKeyID returns an identifier of index that the corresponding indexes of all partitions share.
func (t *Table) ComputeKeyID(index *UniqueIndex) string {
	digest := sha256.Sum256([]byte(t.GetRootName() + index.FormatExpressionList() + index.Predicate))
	return hex.EncodeToString(digest[:8])
}
