package sqlroute

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A value of a unique index without the shard key can be deleted on one shard and then inserted on another, between the snapshots
// of a read. The writer of a generated key exposes that. The writer of an assumed key searches no other shard,
// so the read returns a hash of each such key in a hidden column, and the router compares the shards'. See journal/key-reuse.md.

// selectKeyChecks sets the fields of route, which has several destinations, that keep a read from having a key twice.
func (p *Plan) selectKeyChecks(shardMap *shardmap.Map, route *Route) {
	if p.Kind == KindWrite {
		return
	}
	layouts := listOwningLayouts(shardMap)
	needsCheck := func(key *generatedKey) bool { return shardMap.NeedsKeyCheck(key.table, key.index) }
	for _, reference := range p.query.references {
		table := reference.table
		route.ReadsGeneratedKey = route.ReadsGeneratedKey || slices.ContainsFunc(p.schema.generatedKeys[table.GetRootName()], needsCheck)
		for position := range table.UniqueIndexes {
			index := &table.UniqueIndexes[position]
			lacksShardKey := func(layout *shardmap.Layout) bool { return !index.CoversKey(layout.TableKeys[reference.tableName]) }
			if !index.IsExclusion && (index.IsAssumed || table.FindGeneratedColumn(index) == nil) && slices.ContainsFunc(layouts, lacksShardKey) {
				route.assumedKeyNames += formatKeyName(table, index)
			}
		}
	}
	if route.assumedKeyNames != "" {
		route.HiddenColumnCount++
	}
}

func formatKeyName(table *catalog.Table, index *catalog.UniqueIndex) string {
	return "\x00" + table.Schema + "." + index.Name + "\x00"
}

// keyHashSource passes the last column of each row to Merger.CheckKeyHashes, and removes it.
type keyHashSource struct {
	merger *Merger
	source RowSource
	index  int
}

func (s *keyHashSource) ReadRow() ([][]byte, error) {
	row, err := s.source.ReadRow()
	if err != nil {
		return nil, err
	}
	return row[:len(row)-1], s.merger.CheckKeyHashes(s.index, row[len(row)-1])
}

// planKeyHashes returns that column for statement, or for each arm of a set operation. Unless keyNames is empty, it needs a trace.
func (a *analyzer) planKeyHashes(statement *pg.SelectStmt, keyNames string) map[*pg.SelectStmt]*pg.Node {
	columns := map[*pg.SelectStmt]*pg.Node{}
	for arms := []*pg.SelectStmt{statement}; len(arms) > 0 && keyNames != ""; arms = arms[1:] {
		arm := arms[0]
		if arm.Larg != nil {
			arms = append(arms, arm.Larg, arm.Rarg)
			continue
		}
		hashes := append(a.listKeyHashes(arm, keyNames), "NULL")
		column := a.parseExpression("pg_catalog.concat_ws(',', " + strings.Join(hashes, ", ") + ")")
		columns[arm] = pg.MakeResTargetNodeWithNameAndVal("pgrekey_keys", column, 0)
	}
	return columns
}

// listKeyHashes returns an expression for each of keyNames that a row of statement can carry.
func (a *analyzer) listKeyHashes(statement *pg.SelectStmt, keyNames string) (hashes []string) {
	level := a.trace.levels[statement]
	if level.scope == nil {
		return nil
	}
	merge := a.runMergePlanner(statement, level)
	isAggregated := merge.plan.isGrouped && len(statement.DistinctClause) == 0
	// A group must have a bounded number of keys, and DISTINCT must not get a further value.
	isUsable := func(column *term) bool {
		isColumn := func(key probe) bool { return level.scope.resolveTerm(merge.fields[key.value].expression) == column }
		return !merge.plan.isGrouped || slices.ContainsFunc(merge.plan.groupKeys, isColumn) || isAggregated && column.constraint != nil
	}
	for _, read := range a.relations {
		for position := range read.table.UniqueIndexes {
			index := &read.table.UniqueIndexes[position]
			if !strings.Contains(keyNames, formatKeyName(read.table, index)) {
				continue
			}
			switch sql := a.formatKeyHash(level.scope, read, index, isUsable); {
			case sql != "" && isAggregated:
				hashes = append(hashes, "pg_catalog.string_agg(DISTINCT "+sql+", ',')")
			case sql != "":
				hashes = append(hashes, sql)
			case isAggregated && a.usesKeyInput(statement.WhereClause, read, index):
				// The condition can select one value in a way that the router does not understand, or any number of them.
				if sql = a.formatKeyHash(level.scope, read, index, func(*term) bool { return true }); sql != "" {
					hashes = append(hashes, "pg_catalog.min("+sql+"::bigint)")
				}
			}
		}
	}
	return hashes
}

func (a *analyzer) usesKeyInput(condition *pg.Node, read *relation, index *catalog.UniqueIndex) bool {
	names := read.table.ListIndexInputs(index)
	return containsNode(func(node *pg.Node) bool {
		column, isColumn := a.trace.columns[node]
		return isColumn && column.term != nil && column.term.relation == read && slices.Contains(names, column.term.column.Name)
	}, condition)
}

// formatKeyHash returns the SQL of the hash of the key of read in index, or "" unless each of its inputs is visible in level and isUsable.
func (a *analyzer) formatKeyHash(level *scope, read *relation, index *catalog.UniqueIndex, isUsable func(*term) bool) string {
	// The reading role can lack EXECUTE on a function of the index.
	if containsCall(func(call *pg.FuncCall) bool { return a.schema.findUserFunction(call) != nil },
		a.parseExpression("ROW("+index.FormatExpressionList()+", "+index.FormatConflictScope()+")")) {
		return ""
	}
	var inputs []string
	names := read.table.ListIndexInputs(index)
	for position, column := range read.table.Columns {
		if !slices.Contains(names, column.Name) {
			continue
		}
		input := &read.terms[position]
		sql := level.formatReference(input)
		if sql == "" || !isUsable(input) || a.schema.isRestrictedColumn(read.table, column.Name) || level.isRestrictedInView(input) {
			return ""
		}
		inputs = append(inputs, sql+" AS "+sqltext.QuoteIdentifier(column.Name))
	}
	// The NULLs of an outer join are no key, also under NULLS NOT DISTINCT.
	return fmt.Sprintf(`(SELECT pg_catalog.hashtextextended(ROW(%s, %s)::pg_catalog.text COLLATE pg_catalog."C", 0)::pg_catalog.text `+
		"FROM (SELECT %s) AS pgrekey_key WHERE %s AND NOT (pgrekey_key.* IS NULL))",
		sqltext.QuoteLiteral(read.table.ComputeKeyID(index)), index.FormatExpressionList(), strings.Join(inputs, ", "), index.FormatConflictScope())
}
