package sqlroute

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Two rows have the same owner if they are equal on the shard key of each layout, or on a locator.
// See journal/decisions/gathered-statements.md.

// locator is a list of columns whose values, unless one is NULL, identify one row of a sharded table: a unique key, or a validated
// foreign key to one. Every layout requires, by its key or by --assume-unique and --assume-colocated, that a unique key holds across
// shards, and that a foreign key joins rows of one range.
type locator struct {
	uniqueKey *catalog.UniqueIndex
	// columns corresponds to uniqueKey.Columns.
	columns []string
	// isDeferrable is true for a part of a deferrable foreign key. While a transaction violates that key, the part can identify a row
	// with another shard key. A whole key then identifies no row.
	isDeferrable bool
	// hasDeferrableKey is also true for a whole key, whose rows can then be on several shards.
	hasDeferrableKey bool
	// isEnforced is true if uniqueKey is a generated key that the routers enforce across shards.
	isEnforced bool
	// foreignKeyColumns has all columns of a foreign key, or is nil.
	foreignKeyColumns []string
}

// listLocators returns the locators of each sharded table.
func listLocators(tables []catalog.Table, deferrableForeignKeys map[string][]string) map[*catalog.Table][]locator {
	locators, uniqueKeys := map[*catalog.Table][]locator{}, map[string][]locator{}
	for tableIndex := range tables {
		table := &tables[tableIndex]
		for index, key := range table.UniqueIndexes {
			isTotal := len(key.Columns) == len(key.Expressions) && key.Predicate == "" && key.Operators == nil
			if isTotal && !key.IsExclusion && !key.IsDeferrable && !key.IsUnchecked && !table.IsReference {
				isEnforced := !key.IsAssumed && !table.IsPartitioned && table.FindGeneratedColumn(&key) != nil
				locators[table] = append(locators[table], locator{uniqueKey: &table.UniqueIndexes[index], columns: key.Columns, isEnforced: isEnforced})
			}
		}
		uniqueKeys[table.FormatName()] = locators[table]
	}
	for tableIndex := range tables {
		table := &tables[tableIndex]
		for _, foreignKey := range table.ForeignKeys {
			for _, referenced := range uniqueKeys[foreignKey.ReferencedTable] {
				if columns := listReferencingColumns(table, foreignKey, referenced.columns); columns != nil && !foreignKey.IsUnvalidated {
					isDeferrable := slices.Contains(deferrableForeignKeys[table.FormatName()], foreignKey.Name)
					isPart := len(columns) < len(foreignKey.Columns)
					locators[table] = append(locators[table], locator{
						referenced.uniqueKey, columns, isDeferrable && isPart, isDeferrable, referenced.isEnforced, foreignKey.Columns,
					})
				}
			}
		}
	}
	return locators
}

// listReferencingColumns returns the columns of table that foreignKey pairs with keyColumns. It returns nil if one
// has no pair, or if a NULL in another column of foreignKey can exempt a row from it.
func listReferencingColumns(table *catalog.Table, foreignKey catalog.ForeignKey, keyColumns []string) []string {
	columns := make([]string, len(keyColumns))
	for index, name := range foreignKey.Columns {
		if position := slices.Index(keyColumns, foreignKey.ReferencedColumns[index]); position >= 0 {
			columns[position] = name
		} else if table.FindColumn(name).IsNullable {
			return nil
		}
	}
	if slices.Contains(columns, "") {
		return nil
	}
	return columns
}

// referencePair has two indexes in query.references.
type referencePair struct{ from, to int }

// columnPair says that a column of one reference implies a column of another.
type columnPair struct{ from, to string }

// addImplications records the transitive implications between relations, which are the first elements of q.references.
func (q *query) addImplications(relations []*relation) {
	if len(relations) < 2 {
		return
	}
	q.implications = map[referencePair][]columnPair{}
	for _, from := range relations {
		for index := range from.terms {
			for implied := range collectImplied(&from.terms[index], nil) {
				if pair := (referencePair{from.index, implied.relation.index}); pair.to >= 0 {
					q.implications[pair] = append(q.implications[pair], columnPair{from.terms[index].column.Name, implied.column.Name})
				}
			}
		}
	}
}

// colocationProof decides whether each shard can compute its share of a queryPart alone.
type colocationProof struct {
	*query
	layouts []*shardmap.Layout
	// in has no request for a fragment, whose proof must hold for any values, and without the conditions outside it.
	in inputs
}

func newColocationProof(q *query, layouts []*shardmap.Layout, in inputs) colocationProof {
	if len(layouts[0].Shards) == 1 { // The key of a second layout still decides which rows the filter hides.
		layouts = layouts[1:]
	}
	return colocationProof{q, layouts, in}
}

// checkDriver returns nil if every row that a row of candidate needs has the same owner, and the same result of the filter.
func (p colocationProof) checkDriver(part *queryPart, candidate driver) *Error {
	reference := &p.references[candidate.referenceIndex]
	for _, columns := range candidate.groupings {
		if !p.determinesOwner(reference, columns) {
			return refuseFanOut("a subquery that groups rows of " + reference.tableName + " without its key")
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(part.referenceIndexes), func(index int) bool { return index == candidate.referenceIndex })
	for reached := []int{candidate.referenceIndex}; len(reached) > 0; reached = reached[1:] {
		remaining = slices.DeleteFunc(remaining, func(index int) bool {
			isColocated := p.isColocated(referencePair{reached[0], index}, reached[0] == candidate.referenceIndex)
			if isColocated {
				reached = append(reached, index)
			}
			return isColocated
		})
	}
	if len(remaining) == 0 {
		return nil
	}
	var keys []string
	for _, layout := range p.layouts {
		keys = append(keys, strings.Join(layout.KeyColumns, ", "))
	}
	refusal := newRefusal("Join the tables on a foreign key or on every column of the key. During a move, use the columns of both keys.",
		"the statement combines rows of %s and %s that can be on different shards: they are not equal on the key (%s)",
		reference.tableName, p.references[remaining[0]].tableName, strings.Join(keys, ") and ("))
	refusal.allowsGather = true
	return refusal
}

// determinesOwner reports whether the rows of reference that are equal on columns, or NULL there, have one owner.
func (p colocationProof) determinesOwner(reference *tableReference, columns []string) bool {
	isMissing := func(name string) bool {
		return !slices.Contains(columns, name) || reference.table.FindColumn(name).IsNullable
	}
	if slices.ContainsFunc(p.locators[reference.table], func(key locator) bool { return !slices.ContainsFunc(key.columns, isMissing) }) {
		return true
	}
	return !slices.ContainsFunc(p.layouts, func(layout *shardmap.Layout) bool {
		return slices.ContainsFunc(layout.TableKeys[reference.tableName].Columns, func(column keyspace.Column) bool {
			return !slices.Contains(columns, column.Name)
		})
	})
}

// isColocated reports whether each relevant row of pair.to has the owner of its row of pair.from. Equal values alone
// prove that only for the keys of the driver, because they do not imply that a row of pair.from exists.
func (p colocationProof) isColocated(pair referencePair, isFromDriver bool) bool {
	isImplied := p.implications[pair] != nil
	lacksEqualKey := func(layout *shardmap.Layout) bool { return !p.hasEqualKey(pair, layout) }
	return (isImplied || isFromDriver) && !slices.ContainsFunc(p.layouts, lacksEqualKey) || isImplied && p.hasEqualLocator(pair)
}

func (p colocationProof) hasEqualKey(pair referencePair, layout *shardmap.Layout) bool {
	fromKey, toKey := layout.TableKeys[p.references[pair.from].tableName], layout.TableKeys[p.references[pair.to].tableName]
	return slices.EqualFunc(fromKey.Columns, toKey.Columns, func(from, to keyspace.Column) bool {
		return p.areColumnsEqual(pair, columnPair{from.Name, to.Name}, true)
	})
}

func (p colocationProof) hasEqualLocator(pair referencePair) bool {
	areEqual := func(from, to string) bool { return p.areColumnsEqual(pair, columnPair{from, to}, false) }
	for _, from := range p.locators[p.references[pair.from].table] {
		for _, to := range p.locators[p.references[pair.to].table] {
			if from.uniqueKey == to.uniqueKey && slices.EqualFunc(from.columns, to.columns, areEqual) {
				return true
			}
		}
	}
	return false
}

func (p colocationProof) areColumnsEqual(pair referencePair, columns columnPair, allowsNull bool) bool {
	if slices.Contains(p.implications[pair], columns) {
		return true
	}
	if p.in.request == nil {
		return false
	}
	fromValue, isFromExact := p.references[pair.from].findConstraint(columns.from).evaluateSingle(p.in)
	toValue, isToExact := p.references[pair.to].findConstraint(columns.to).evaluateSingle(p.in)
	return isFromExact && isToExact && fromValue.isEqual(toValue) && (allowsNull || !fromValue.isNull)
}
