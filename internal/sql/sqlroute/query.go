package sqlroute

import (
	"cmp"
	"slices"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// query is what routing needs from the analysis. It retains no syntax tree.
type query struct {
	sql                 string
	searchPath          SearchPath
	parameterCount      int
	readsReferenceTable bool
	hasLockingClause    bool
	skipsLocked         bool
	isPointRead         bool
	callsNextval        bool
	hasSequenceView     bool
	effects             Effects
	dependence          schemaDependence
	hasUnrepeatedLock   bool
	objectDigests       *objectDigests
	isCodeFree          bool
	// comparedParameters is the result of listComparedParameters for a point read.
	comparedParameters []int32
	// keepsUniqueValues is true for a code-free UPDATE that changes no input of a unique index.
	keepsUniqueValues bool
	// writesReferenceTable implies that there are no references.
	writesReferenceTable bool
	// assignedColumns is nil unless the statement is an UPDATE or has ON CONFLICT DO UPDATE.
	assignedColumns  []string
	updatedTableName string
	// omittingTables has the table of each result of listOmissions.
	omittingTables []*catalog.Table
	// returnsOtherRows is true if such a statement can read a sharded table in RETURNING.
	returnsOtherRows bool
	// references starts with analyzer.relations, in that order, and ends with analyzer.insertedRows.
	references    []tableReference
	indexedWrites []indexedWrite
	suppliedKeys  []suppliedKey
	// fanOutRefusal says why the statement cannot run on several shards, or is nil.
	fanOutRefusal *Error
	// canSplit is true for an INSERT that avoids fanOutRefusal by giving each shard its own rows.
	canSplit bool
	// canDrawValues is false unless canSplit is true.
	canDrawValues bool
	// skippableColumns is the result of listSkippableColumns if canSplit is true, and hintedSkippableColumns that with a hint.
	skippableColumns, hintedSkippableColumns []string
	// upsertedTables has the sharded target of each ON CONFLICT DO UPDATE.
	upsertedTables []*catalog.Table
	// insert caches the result of getInsertClauses. It is nil unless the statement is an INSERT.
	insert *atomic.Pointer[insertClauses]
	// parts is nil if the statement needs every shard of every reference.
	parts        []queryPart
	implications map[referencePair][]columnPair
	locators     map[*catalog.Table][]locator
	// gather caches the latest plan of a Gather. It is nil for the kinds of statement that have none.
	gather               *atomic.Pointer[gatherPlan]
	hasReferenceFragment bool
	// merge is nil if the shards' rows are concatenated.
	merge *mergePlan
	// identity is nil unless merge has a LIMIT of table rows.
	identity            *rowIdentity
	indivisibleTriggers []indivisibleTrigger
	returnsOnlyItsRow   bool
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

// analyzeQuery fills the plan of a statement for which isQuery is true.
func (p *Plan) analyzeQuery(statement *pg.Node, searchPath SearchPath) *Error {
	a, top := runAnalyzer(statement, p.schema, searchPath)
	namesReferenceTable := a.readsReferenceTable // inspectTypeCode also counts code that the statement may not run.
	a.inspectTypeCode(p.SQL)
	if a.finishEffects(); a.err != nil {
		return a.err
	}
	if a.callsGatherFunction && !a.isGatherStep {
		return errReservedFunction
	}
	if err := p.schema.checkOverrides(searchPath); err != nil && len(a.relations)+len(a.insertedRows) > 0 {
		return err
	}
	a.hasLockingClause = a.hasLockingClause || a.effects.CanNotify() && a.writeCount == 0 && len(a.relations) > 0
	p.ParameterCount, p.CommandTag = a.parameterCount, getCommandTag(statement)
	p.query = &query{
		objectDigests: &objectDigests{},
		sql:           p.SQL, searchPath: searchPath, parameterCount: a.parameterCount, texts: new(atomic.Pointer[[]rewrittenText]), effects: a.effects,
		readsReferenceTable: a.readsReferenceTable, hasLockingClause: a.hasLockingClause, callsNextval: a.callsNextval,
		indexedWrites:   a.indexedWrites,
		hasSequenceView: a.hasSequenceView, dependence: a.dependence,
	}
	p.query.hasUnrepeatedLock = a.hasUnrepeatedReferenceLock(statement.GetSelectStmt(), top.scope)
	switch {
	case a.writesReferenceTable:
		return p.analyzeReferenceWrite(a, statement)
	case a.locksReferenceTable:
		return ErrReferenceLock
	case a.writeCount > 0:
		p.Kind, p.query.suppliedKeys = KindWrite, a.suppliedKeys
		p.query.addAssignments(statement, a)
		for _, omitted := range a.listOmissions(statement) {
			p.query.omittingTables = append(p.query.omittingTables, omitted.table)
		}
		p.query.indivisibleTriggers = p.schema.listIndivisibleTriggers(statement, a.writtenTable)
	case len(a.relations) > 0 && a.hasLockingClause:
		p.Kind = KindLockingRead
	case len(a.relations) > 0:
		p.Kind, p.query.isPointRead = KindRead, isPointRead(statement.GetSelectStmt(), a.relations)
		p.query.returnsOnlyItsRow = p.query.isPointRead && returnsOnlyItsRow(statement.GetSelectStmt(), a.relations[0])
		if p.query.isPointRead {
			p.query.comparedParameters = listComparedParameters(statement.GetSelectStmt().WhereClause)
		}
	default:
		p.Kind, p.UsesCatalog = KindAnyShard, a.usesCatalog && !namesReferenceTable && !a.isGatherStep && !a.isEvaluationQuery
		for _, call := range a.settingCalls {
			var arguments [3]settingArgument
			for index, node := range call.Args {
				arguments[index], _ = parseSettingArgument(node)
			}
			p.query.settingCalls = append(p.query.settingCalls, arguments)
		}
		if a.hasLockingClause && namesReferenceTable {
			return newRefusal("Remove the locking clause.", "a row lock on a reference table would exist on only one shard")
		}
		return nil
	}
	p.inspectCodeFreedom(statement, a)
	p.query.addReferences(a.relations, false)
	p.query.addReferences(a.insertedRows, true)
	p.query.merge, p.query.fanOutRefusal = a.planFanOut(statement, top)
	if statement.GetInsertStmt() != nil {
		p.query.canSplit, p.query.insert = a.canSplitInsert(statement), new(atomic.Pointer[insertClauses])
	}
	if p.query.canSplit {
		p.query.canDrawValues = a.canDrawValues(statement.GetInsertStmt())
		p.query.skippableColumns = a.listSkippableColumns(statement.GetInsertStmt(), false)
		p.query.hintedSkippableColumns = a.listSkippableColumns(statement.GetInsertStmt(), true)
	}
	for _, target := range a.conflictTargets {
		p.query.upsertedTables = append(p.query.upsertedTables, target.table)
	}
	p.query.addParts(a, statement, top)
	if merge := p.query.merge; p.query.fanOutRefusal == nil && merge != nil && merge.limit != nil && !merge.isGrouped {
		p.query.identity, p.query.skipsLocked = planRowIdentity(statement.GetSelectStmt(), top.scope), a.skipsLocked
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

const singleShardHint = "Restrict the statement to one shard, with equalities on the columns of the shard key (during a move, " +
	"of both keys)."

// refuseFanOut returns the error for a feature that works on one shard only.
func refuseFanOut(feature string) *Error {
	refusal := newRefusal(singleShardHint, "%s is not supported in a statement that uses several shards", feature)
	refusal.allowsGather = true
	return refusal
}

var errInsertFanOut = &Error{
	Code: codeNotSupported, Message: "the INSERT uses rows of several shards", allowsGather: true,
	Hint: "Use a plain VALUES list, without a data-modifying WITH and without subqueries in ON CONFLICT or RETURNING.",
}

// planFanOut returns how the results of several shards are combined, or why they cannot be.
func (a *analyzer) planFanOut(statement *pg.Node, top queryLevel) (*mergePlan, *Error) {
	selection, dependence := statement.GetSelectStmt(), a.findShardDependence(statement)
	switch {
	case a.hasTiedView():
		return nil, errTiedReferenceRows
	case statement.GetExplainStmt() != nil:
		return nil, refuseFanOut("EXPLAIN")
	case statement.GetInsertStmt() != nil:
		return nil, errInsertFanOut
	case a.writeCount > 1, a.writeCount == 1 && selection != nil:
		return nil, refuseFanOut("a data-modifying WITH query")
	case dependence != "":
		return nil, refuseFanOut(dependence)
	case a.singleShardFeature != "":
		return nil, refuseFanOut(a.singleShardFeature)
	case a.effects.CanNotify() && selection.GetLimitCount() != nil:
		return nil, refuseFanOut("a notification in a query with LIMIT")
	case selection == nil, a.fragmentParts != nil:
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

// addParts records what decides whether the shards can compute statement independently. The driver of a write is its target.
func (q *query) addParts(a *analyzer, statement *pg.Node, top queryLevel) {
	if len(a.insertedRows) > 0 || a.writeCount > 1 {
		return
	}
	q.parts, q.locators, q.hasReferenceFragment = a.fragmentParts, a.schema.locators, a.referenceFragments != nil
	q.addImplications(a.relations)
	isDivided := a.fragmentParts != nil || a.isGatherStep && a.writeCount > 0
	if !isDivided && !a.hasLockingClause && statement.GetExplainStmt() == nil && (a.writeCount == 0 || statement.GetSelectStmt() == nil) {
		q.gather = new(atomic.Pointer[gatherPlan])
	}
	if q.parts == nil && top.scope != nil {
		drivers := slices.DeleteFunc(slices.Clone(top.scope.drivers), func(candidate driver) bool {
			return a.writeCount > 0 && a.relations[candidate.referenceIndex].whereClause == nil
		})
		q.parts = []queryPart{newQueryPart(a.relations, drivers)}
	}
	if slices.ContainsFunc(q.parts, func(part queryPart) bool { return len(part.drivers) == 0 }) {
		q.parts, q.fanOutRefusal = nil, cmp.Or(q.fanOutRefusal,
			refuseFanOut("a query whose sharded tables are all in subqueries, in WITH queries or on the nullable side of outer joins"))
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
