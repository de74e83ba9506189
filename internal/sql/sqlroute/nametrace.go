package sqlroute

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// nameTrace records what the analyzer has resolved each node to. Its methods that add entries do nothing if it is nil.
type nameTrace struct {
	levels  map[*pg.SelectStmt]queryLevel
	items   map[*pg.Node]tracedItem
	columns map[*pg.Node]tracedColumn
}

// tracedItem is a FROM item.
type tracedItem struct {
	namespace
	// shardedRelations has every reference to a sharded table inside the item, also through views.
	shardedRelations []*relation
	isCommonTable    bool
}

// tracedColumn is a reference to a column, to a whole row or to *.
type tracedColumn struct {
	// sources has every FROM item that it can refer to.
	sources []*source
	// name is empty for *.
	name string
	// term is nil unless the column is certainly that of a table.
	term *term
}

func newNameTrace() *nameTrace {
	return &nameTrace{map[*pg.SelectStmt]queryLevel{}, map[*pg.Node]tracedItem{}, map[*pg.Node]tracedColumn{}}
}

func (t *nameTrace) addItem(item *pg.Node, outer *scope, names namespace, shardedRelations []*relation) {
	if t != nil {
		table := item.GetRangeVar()
		t.items[item] = tracedItem{names, shardedRelations, table.GetSchemaname() == "" && outer.findCommonTable(table.GetRelname()) != nil}
	}
}

func (t *nameTrace) addColumn(level *scope, node *pg.Node) {
	if fields := node.GetColumnRef().GetFields(); t != nil && len(fields) > 0 {
		t.columns[node] = tracedColumn{level.listPossibleSources(fields), getString(fields[len(fields)-1]), level.resolveTerm(node)}
	}
}

// addLevel also removes the items of ORDER BY, DISTINCT ON and GROUP BY that name an output column.
func (t *nameTrace) addLevel(statement *pg.SelectStmt, level queryLevel) {
	if t == nil {
		return
	}
	t.levels[statement] = level
	for _, item := range slices.Concat(statement.SortClause, statement.DistinctClause, statement.GroupClause) {
		node := cmp.Or(item.GetSortBy().GetNode(), item)
		_, outputCount := level.output.findColumn(getBareName(node))
		_, inputCount := level.scope.unqualified.findColumn(getBareName(node))
		if getBareName(node) != "" && outputCount > 0 && (inputCount == 0 || !slices.Contains(statement.GroupClause, item)) {
			delete(t.columns, node)
		}
	}
}

// listPossibleSources returns tracedColumn.sources for the fields of a column reference.
func (s *scope) listPossibleSources(fields []*pg.Node) (sources []*source) {
	name := getString(fields[max(0, len(fields)-2)])
	if name == "" {
		return s.sources
	}
	for level := s; level != nil && len(fields) == 1; level = level.parent {
		for _, item := range level.sources {
			if _, matchCount := item.findColumn(name); matchCount > 0 || item.canHaveOtherNames() {
				sources = append(sources, item)
			}
		}
		if _, matchCount := level.unqualified.findColumn(name); matchCount > 0 {
			return sources
		}
	}
	if item := s.findVisibleSource(name); item != nil {
		return append(sources, item)
	}
	return sources
}

// isUncorrelated reports whether every column reference in nodes belongs to a FROM item in nodes.
func (t *nameTrace) isUncorrelated(nodes ...*pg.Node) bool {
	var used []*source
	isDefined := map[*source]bool{}
	walkNodes(func(node *pg.Node) bool {
		for _, item := range t.items[node].sources {
			isDefined[item] = true
		}
		used = append(used, t.columns[node].sources...)
		return true
	}, nodes...)
	return !slices.ContainsFunc(used, func(item *source) bool { return !isDefined[item] })
}

// computeIdentity returns equal results for expressions that differ only in how they qualify their columns.
func (t *nameTrace) computeIdentity(expression *pg.Node) string {
	shape := proto.CloneOf(expression)
	walkNodes(func(node *pg.Node) bool {
		if column := node.GetColumnRef(); column != nil {
			column.Fields = column.Fields[len(column.Fields)-1:]
		}
		return true
	}, shape)
	identity, _ := proto.MarshalOptions{Deterministic: true}.Marshal(shape) // The parser has unmarshaled the same values.
	walkNodes(func(node *pg.Node) bool {
		for _, item := range t.columns[node].sources {
			identity = fmt.Appendf(identity, "%p", item)
		}
		identity = append(identity, ',')
		return true
	}, expression)
	return string(identity)
}
