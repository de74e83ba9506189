package sqlroute

import (
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/catalog"
)

// query is what routing needs from the analysis. It retains no syntax tree.
type query struct {
	sql                 string
	searchPath          SearchPath
	parameterCount      int
	readsReferenceTable bool
	hasLockingClause    bool
	isPointRead         bool
	callsNextval        bool
	// writesReferenceTable implies that there are no references.
	writesReferenceTable bool
	// assignedColumns is nil unless the statement is an UPDATE.
	assignedColumns  []string
	updatedTableName string
	// references starts with analyzer.relations, in that order, and ends with analyzer.insertedRows.
	references    []tableReference
	indexedWrites []indexedWrite
	// fanOutRefusal says why the statement cannot run on several shards, or is nil.
	fanOutRefusal *Error
	// canSplit is true for an INSERT that avoids fanOutRefusal by giving each shard its own rows.
	canSplit bool
	drivers  []driver
	// merge is nil if the shards' rows are concatenated.
	merge *mergePlan
	// settingCalls has the arguments of each set_config call.
	settingCalls [][3]settingArgument
	// texts caches the rewritten statements, also for the copies with a hint. It is copied on write.
	texts *atomic.Pointer[[]rewrittenText]
}

// tableReference is one use of a sharded table.
type tableReference struct {
	// tableName is the key of shardmap.Layout.TableKeys.
	tableName   string
	table       *catalog.Table
	constraints []columnConstraint
	isInserted  bool
}

type columnConstraint struct {
	column string
	values constraint
}

func (r *tableReference) findConstraint(column string) constraint {
	for _, candidate := range r.constraints {
		if candidate.column == column {
			return candidate.values
		}
	}
	return nil
}

// driver is a reference that can partition the work: every row of the top-level
// FROM clause derives from exactly one of its rows. The shards' results then add
// up to the whole, if each has the other references' rows that its own rows need.
type driver struct {
	referenceIndex int
	equalities     map[columnEquality]bool
}

// columnEquality says that a driver's column implies a column of another reference.
type columnEquality struct {
	driverColumn   string
	referenceIndex int
	column         string
}

// analyzeQuery fills the plan of a statement for which isQuery is true.
func (p *Plan) analyzeQuery(statement *pg.Node, searchPath SearchPath) *Error {
	a, top := runAnalyzer(statement, p.schema, searchPath)
	if a.err != nil {
		return a.err
	}
	if err := p.schema.checkOverrides(searchPath); err != nil && len(a.relations)+len(a.insertedRows) > 0 {
		return err
	}
	p.ParameterCount, p.CommandTag = a.parameterCount, getCommandTag(statement)
	p.query = &query{
		sql: p.SQL, searchPath: searchPath, parameterCount: a.parameterCount, texts: new(atomic.Pointer[[]rewrittenText]),
		readsReferenceTable: a.readsReferenceTable, hasLockingClause: a.hasLockingClause, callsNextval: a.callsNextval, indexedWrites: a.indexedWrites,
	}
	switch {
	case a.writesReferenceTable:
		return p.analyzeReferenceWrite(a)
	case a.writeCount > 0:
		p.Kind = KindWrite
		p.query.addAssignments(statement, top)
	case len(a.relations) > 0 && a.hasLockingClause:
		p.Kind = KindLockingRead
	case len(a.relations) > 0:
		p.Kind, p.query.isPointRead = KindRead, isPointRead(statement.GetSelectStmt(), a.relations)
	default:
		p.Kind, p.UsesCatalog = KindAnyShard, a.usesCatalog && !a.readsReferenceTable
		for _, call := range a.settingCalls {
			var arguments [3]settingArgument
			for index, node := range call.Args {
				arguments[index], _ = parseSettingArgument(node)
			}
			p.query.settingCalls = append(p.query.settingCalls, arguments)
		}
		if a.hasLockingClause && a.readsReferenceTable {
			return newRefusal("Remove the locking clause.", "a row lock on a reference table would exist on only one shard")
		}
		return nil
	}
	p.query.addReferences(a.relations, false)
	p.query.addReferences(a.insertedRows, true)
	p.query.merge, p.query.fanOutRefusal = a.planFanOut(statement, top)
	p.query.canSplit = a.canSplitInsert(statement)
	if p.query.fanOutRefusal == nil {
		p.query.addDrivers(a.relations, top.scope.relations, p.Kind == KindWrite)
	}
	return nil
}

func getCommandTag(statement *pg.Node) string {
	switch statement.Node.(type) {
	case *pg.Node_InsertStmt:
		return "INSERT"
	case *pg.Node_UpdateStmt:
		return "UPDATE"
	case *pg.Node_DeleteStmt:
		return "DELETE"
	case *pg.Node_ExplainStmt:
		return "EXPLAIN"
	}
	return "SELECT"
}

const singleShardHint = "Restrict the statement to one shard, with equalities on the columns of the shard key (during a move, of both keys)."

// refuseFanOut returns the error for a feature that works on one shard only.
func refuseFanOut(feature string) *Error {
	return newRefusal(singleShardHint, "%s is not supported in a statement that uses several shards", feature)
}

// planFanOut returns how the results of several shards are combined, or why they cannot be.
func (a *analyzer) planFanOut(statement *pg.Node, top queryLevel) (*mergePlan, *Error) {
	selection, dependence := statement.GetSelectStmt(), a.findShardDependence(statement)
	switch {
	case statement.GetExplainStmt() != nil:
		return nil, refuseFanOut("EXPLAIN")
	case statement.GetInsertStmt() != nil:
		return nil, newRefusal("Use a plain VALUES list. An INSERT with a query or WITH must read only the shard that it writes.",
			"the INSERT uses rows of several shards")
	case a.writeCount > 1, a.writeCount == 1 && selection != nil:
		return nil, refuseFanOut("a data-modifying WITH query")
	case dependence != "":
		return nil, refuseFanOut(dependence)
	case a.mayHaveOuterAggregate:
		return nil, refuseFanOut("an aggregate in a subquery that can belong to the enclosing query (qualify its columns)")
	case selection == nil:
		return nil, nil
	case top.scope == nil:
		return nil, refuseFanOut("UNION, INTERSECT, EXCEPT or VALUES")
	}
	return a.planMerge(selection, top)
}

func (q *query) addReferences(relations []*relation, isInserted bool) {
	for index, added := range relations {
		reference := tableReference{table: added.table, isInserted: isInserted}
		if index > 0 && relations[index-1].table == added.table {
			reference.tableName = q.references[len(q.references)-1].tableName
		} else {
			reference.tableName = added.table.FormatName()
		}
		for _, column := range added.terms {
			if column.constraint != nil {
				reference.constraints = append(reference.constraints, columnConstraint{column.column.Name, column.constraint})
			}
		}
		q.references = append(q.references, reference)
	}
}

// addDrivers adds those of topRelations that can be drivers. A write's is its target.
func (q *query) addDrivers(relations, topRelations []*relation, isWrite bool) {
	indexes := make(map[*relation]int, len(relations))
	for index, candidate := range relations {
		indexes[candidate] = index
	}
	for _, candidate := range topRelations {
		if candidate.table.IsReference || candidate.isNullable || isWrite && candidate.whereClause == nil {
			continue
		}
		added := driver{referenceIndex: indexes[candidate], equalities: make(map[columnEquality]bool)}
		for index := range candidate.terms {
			for implied := range collectImplied(&candidate.terms[index], nil) {
				if referenceIndex, isSharded := indexes[implied.relation]; isSharded {
					added.equalities[columnEquality{candidate.terms[index].column.Name, referenceIndex, implied.column.Name}] = true
				}
			}
		}
		q.drivers = append(q.drivers, added)
	}
	if len(q.drivers) == 0 {
		q.fanOutRefusal = refuseFanOut("a query whose sharded tables are all in subqueries, in WITH queries or on the nullable side of outer joins")
	}
}

// collectImplied adds the transitive implications of from to reached, which may be nil.
func collectImplied(from *term, reached map[*term]bool) map[*term]bool {
	for _, implied := range from.implied {
		if reached == nil {
			reached = make(map[*term]bool)
		}
		if !reached[implied] {
			reached[implied] = true
			collectImplied(implied, reached)
		}
	}
	return reached
}
