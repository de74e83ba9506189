package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A statement that gives rows the key of another shard runs on their present shard, and the router then moves them (fence/rowmove.sql).

// addAssignments records the table and the columns that a top-level UPDATE or ON CONFLICT DO UPDATE sets.
func (q *query) addAssignments(statement *pg.Node, a *analyzer) {
	update, insert, table := statement.GetUpdateStmt(), statement.GetInsertStmt(), a.findWrittenTable(statement)
	assignments := slices.Concat(update.GetTargetList(), insert.GetOnConflictClause().GetTargetList())
	if table == nil || len(assignments) == 0 {
		return
	}
	q.updatedTableName = table.FormatName()
	for _, assignment := range assignments {
		q.assignedColumns = append(q.assignedColumns, assignment.GetResTarget().Name)
	}
	walkNodes(func(node *pg.Node) bool {
		if reference := node.GetRangeVar(); reference != nil {
			read := a.schema.findRelation(reference, a.searchPath).table
			q.returnsOtherRows = q.returnsOtherRows || read == nil || !read.IsReference
		}
		return true
	}, slices.Concat(update.GetReturningList(), insert.GetReturningList())...)
}

func (q *query) assignsKey(shardMap *shardmap.Map) bool {
	return slices.ContainsFunc(q.assignedColumns, func(column string) bool { return isKeyColumn(shardMap, q.updatedTableName, column) })
}

// isKeyColumn reports whether a layout of shardMap shards the table by the column called name.
func isKeyColumn(shardMap *shardmap.Map, tableName, name string) bool {
	isInLayout := func(layout *shardmap.Layout) bool {
		return slices.ContainsFunc(layout.TableKeys[tableName].Columns, func(column keyspace.Column) bool { return column.Name == name })
	}
	return isInLayout(shardMap.Current) || shardMap.Move != nil && isInLayout(shardMap.Move.Target)
}

// findRowMoveObstacle completes the sentence "it ..." if the code can need rows with the new key, or returns "".
func (c *CodeEffects) findRowMoveObstacle() string {
	for _, use := range c.Uses {
		if !use.Table.IsReference && (!use.IsInsert || c.canIgnoreConflict) {
			return "uses rows of table " + use.Table.FormatName()
		}
	}
	// The privileged role that stores a moved row under row-level security runs its checks, index expressions and generated columns.
	if c.Kind == "constraint" || c.Kind == "index" || c.Kind == defaultKind {
		if slices.ContainsFunc(c.sources, hasPrivilegeStatement) {
			return "changes privileges"
		}
		if index := slices.IndexFunc(c.Uses, func(use TableUse) bool { return use.IsWrite }); index >= 0 && c.Kind != defaultKind {
			return "writes table " + c.Uses[index].Table.FormatName()
		}
	}
	return c.UnsafeCause
}

// privilegeStatementPattern matches lower-case tokens, each followed by a space.
var privilegeStatementPattern = regexp.MustCompile(`(^| )(grant|revoke [^;]+ from|reassign owned) `)

// hasPrivilegeStatement ignores strings and quoted identifiers. Code that could execute a string has an UnsafeCause.
func hasPrivilegeStatement(reached reachedSQL) bool {
	var text strings.Builder
	tokens := lexer{sql: reached.sql}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.kind == tokenWord || current.kind == tokenSymbol {
			text.WriteString(strings.ToLower(current.text) + " ")
		} else {
			text.WriteString("? ")
		}
	}
	return privilegeStatementPattern.MatchString(text.String())
}

// addUnmovableTable records that no row of table can move, if suppressing its triggers would also suppress the check of a constraint.
func (i *effectIndex) addUnmovableTable(table *catalog.Table) {
	if !table.HasInsertCode || !table.HasDeferrableIndex() {
		return
	}
	obstacle := "table " + table.FormatName() + " has both a trigger or rule for INSERT and a deferrable unique or exclusion constraint"
	for _, event := range []catalog.Event{catalog.EventInsert, catalog.EventUpdate} {
		key := tableEvent{table.GetRootName(), event}
		i.ofEvent[key] = append(i.ofEvent[key], firedCode{effects: Effects{rowMoveObstacle: obstacle}})
	}
}

// CheckRowMove refuses a statement with Route.AssignsKey whose result would be wrong if its rows left their shard.
func (p *Plan) CheckRowMove() error {
	obstacle := p.query.effects.rowMoveObstacle
	if p.query.returnsOtherRows {
		obstacle = "RETURNING has a subquery on a sharded table"
	}
	if obstacle == "" {
		return nil
	}
	return newRefusal("Delete the row and insert it with its new key, in one transaction.",
		"the write would leave a row on the wrong shard, and the router cannot move it, because %s", obstacle)
}

// MovedRow is a result of pgrekey.end_departures.
type MovedRow struct {
	// Table is a table or a leaf partition.
	Table sqltext.Identifier `json:"table"`
	// KeyspaceIDs is by the ID of the layout. No layout can begin to own ranges while the row's transaction is open.
	KeyspaceIDs map[int]keyspace.ID `json:"keyspace_ids"`
	Text        string              `json:"text"`
	// Source is the shard that the row has left.
	Source string `json:"-"`
}

func (r *MovedRow) findOwner(shardMap *shardmap.Map) shardmap.Destination {
	currentID, targetID := r.KeyspaceIDs[shardMap.Current.ID], keyspace.ID(0)
	if shardMap.Move != nil {
		targetID = r.KeyspaceIDs[shardMap.Move.Target.ID]
	}
	if shardMap.Move.IsPartial() { // The layouts have one key, and an unaffected shard reports only one of them.
		currentID = cmp.Or(currentID, targetID)
		targetID = currentID
	}
	var buffer [1]shardmap.Destination
	return shardMap.AppendDestinations(buffer[:0],
		keyspace.Interval{First: currentID, Last: currentID}, keyspace.Interval{First: targetID, Last: targetID})[0]
}

// RouteMovedRows overwrites route with that of sql on the owner of rows[0]. It divides rows into those of that shard and the others.
func RouteMovedRows(shardMap *shardmap.Map, rows []MovedRow, sql string, route *Route) (routed, remaining []MovedRow) {
	destination := shardmap.Destination{Shard: rows[0].findOwner(shardMap).Shard, Range: shardmap.NoRange}
	if shardMap.Move.IsFencedByRange() {
		destination.Ranges = shardmap.NewRangeSet(shardMap.Move.Target.CountRanges())
	}
	isWritten := map[string]bool{}
	for _, row := range rows {
		owner := row.findOwner(shardMap)
		if owner.Shard != destination.Shard {
			remaining = append(remaining, row)
			continue
		}
		routed, isWritten[row.Table.Sanitize()] = append(routed, row), true
		if destination.Ranges != nil {
			destination.Ranges.Add(owner.Range)
		}
	}
	*route = Route{Targets: []Target{{Destination: destination, SQL: sql}}}
	route.addInsertChecks(shardMap, slices.DeleteFunc(slices.Clone(shardMap.Tables), func(table catalog.Table) bool {
		return !isWritten[table.FormatName()]
	}))
	return routed, remaining
}

// addInsertChecks sets ReportedKeys and ConflictRisk for a statement that inserts whole rows into tables.
func (r *Route) addInsertChecks(shardMap *shardmap.Map, tables []catalog.Table) {
	for table, index := range catalog.IterateGeneratedKeys(tables) {
		if shardMap.NeedsKeyCheck(table, index) {
			r.ReportedKeys += fencesql.FormatKeySelector(table.ComputeKeyID(index), true)
		}
	}
	var a analyzer
	for index := range tables {
		a.addTableIndexes(&tables[index], func(*catalog.UniqueIndex) bool { return false })
	}
	r.ConflictRisk = (&query{indexedWrites: a.indexedWrites}).assessConflictRisk(shardMap.Move)
}
