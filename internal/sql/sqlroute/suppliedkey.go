package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// This file finds the statements that supply values of a generated key, which the router then compares across
// shards (fence/generatedkey.go). suppliedcode.go does the same for their triggers, rules and cascades.

// DuplicateHandling says what PostgreSQL does about a row whose key exists.
type DuplicateHandling int

// The values of DuplicateHandling.
const (
	// DuplicateFails is a unique violation.
	DuplicateFails DuplicateHandling = iota
	// DuplicateIsArbitrated takes the ON CONFLICT action of the client's statement.
	DuplicateIsArbitrated
	// DuplicateMayBeHandled leaves it to the code of a trigger or a rule.
	DuplicateMayBeHandled
)

// generatedKey is a generated key of a table. One partition stands for all.
type generatedKey struct {
	id    string
	table *catalog.Table
	index *catalog.UniqueIndex
	// inputs is the result of catalog.Table.ListKeyInputs.
	inputs []string
	// isPartitionLocal is true if the root table lacks the index, so that inputs can lack columns of the partition key.
	isPartitionLocal bool
}

// canChangeWith reports whether an assignment to the column called name can change the key.
func (k *generatedKey) canChangeWith(name string) bool {
	return k.isPartitionLocal || slices.ContainsFunc(k.inputs, func(input string) bool {
		return input == name || strings.Contains(k.table.FindColumn(input).GenerationSQL, name)
	})
}

// suppliedKey is a generated key that a statement can set in inserted rows, or else change in updated rows.
type suppliedKey struct {
	*generatedKey
	isInsert bool
	// isDeferred is true if that can happen during the commit.
	isDeferred bool
	handling   DuplicateHandling
}

// KeyValue identifies the inserted rows that have one value in a generated column.
type KeyValue struct {
	Column string
	Hash   uint64
}

// Redirects has the shard that holds the conflicting row of each KeyValue of an INSERT, where its ON CONFLICT action must run.
// A zero Destination stands for the shard of the statement's first row with that value, and is replaced by it.
type Redirects map[KeyValue]shardmap.Destination

func (s *schema) addGeneratedKeys() {
	s.generatedKeys, s.isAssignedByTrigger = map[string][]*generatedKey{}, map[*generatedKey]bool{}
	isListed, isOnRoot := map[string]bool{}, map[string]bool{}
	for index := range s.tables {
		if table := &s.tables[index]; table.Root == "" {
			for position := range table.UniqueIndexes {
				isOnRoot[table.ComputeKeyID(&table.UniqueIndexes[position])] = true
			}
		}
	}
	for table, index := range catalog.IterateGeneratedKeys(s.tables) {
		if id := table.ComputeKeyID(index); !table.IsPartitioned && !table.IsReference && !index.IsAssumed && !isListed[id] {
			isListed[id] = true
			key := &generatedKey{id: id, table: table, index: index, inputs: table.ListKeyInputs(index), isPartitionLocal: !isOnRoot[id]}
			s.generatedKeys[table.GetRootName()] = append(s.generatedKeys[table.GetRootName()], key)
		}
	}
}

// addInsertedKeys records the keys that an INSERT into table supplies. positions is the result of listInsertPositions.
func (a *analyzer) addInsertedKeys(statement *pg.InsertStmt, table *catalog.Table, positions []int) {
	conflict := statement.OnConflictClause
	for _, key := range a.schema.generatedKeys[table.GetRootName()] {
		columnIndex := slices.IndexFunc(table.Columns, func(column catalog.Column) bool { return column.Name == key.inputs[0] })
		if !suppliesValue(statement, positions[columnIndex]) && !a.schema.isAssignedByTrigger[key] {
			continue
		}
		supplied := suppliedKey{generatedKey: key, isInsert: true}
		if conflict != nil && isArbiter(table, key.index, conflict.Infer) {
			supplied.handling = DuplicateIsArbitrated
		}
		a.suppliedKeys = append(a.suppliedKeys, supplied)
	}
	a.addAssignedKeys(table, conflict.GetTargetList())
}

// suppliesValue reports whether any row of statement has a value other than DEFAULT or a new UUID at position, which may be -1.
func suppliesValue(statement *pg.InsertStmt, position int) bool {
	if position < 0 || statement.SelectStmt == nil {
		return false
	}
	rows := statement.SelectStmt.GetSelectStmt().GetValuesLists()
	return len(rows) == 0 || slices.ContainsFunc(rows, func(row *pg.Node) bool {
		values := row.GetList().Items
		return slices.ContainsFunc(values, isStar) || position < len(values) && !isGeneratedValue(values[position])
	})
}

func isGeneratedValue(value *pg.Node) bool {
	name := value.GetFuncCall().GetFuncname()
	return value.GetSetToDefault() != nil || len(name) == 1 && getString(name[0]) == "gen_random_uuid"
}

// isArbiter reports whether the conflict target of an INSERT into table, which may be nil, selects index.
func isArbiter(table *catalog.Table, index *catalog.UniqueIndex, target *pg.InferClause) bool {
	if name := target.GetConname(); name != "" {
		return slices.ContainsFunc(table.UniqueIndexes, func(named catalog.UniqueIndex) bool {
			return named.Name == name && slices.Equal(named.Expressions, index.Expressions)
		})
	}
	return target == nil || len(target.IndexElems) == len(index.Expressions) && canBeArbiter(index, target)
}

// addAssignedKeys records the keys that a SET list can change in table, which may be nil, and through its foreign keys' actions.
func (a *analyzer) addAssignedKeys(table *catalog.Table, assignments []*pg.Node) {
	if table == nil {
		return
	}
	for _, assignment := range assignments {
		a.suppliedKeys = a.schema.appendChangedKeys(a.suppliedKeys, tableColumn{table.GetRootName(), assignment.GetResTarget().Name})
	}
}

// selectReportedKeys sets route.ReportedKeys.
func (q *query) selectReportedKeys(shardMap *shardmap.Map, route *Route) *Error {
	for _, key := range q.suppliedKeys {
		if !shardMap.NeedsKeyCheck(key.table, key.index) {
			continue
		}
		if key.isDeferred {
			return newRefusal("Leave the column to its default, or pass --assume-unique.",
				"a deferrable trigger supplies column %q of table %s, whose uniqueness across shards cannot be checked during a commit",
				key.inputs[0], key.table.GetRootName())
		}
		// An UPDATE that moves a row to another partition fires the row trigger as an INSERT.
		for _, isInsert := range []bool{key.isInsert, key.isInsert || key.table.Root != ""} {
			if selector := fencesql.FormatKeySelector(key.id, isInsert); !strings.Contains(route.ReportedKeys, selector) {
				route.ReportedKeys += selector
			}
		}
	}
	return q.checkUnlistedKeys(shardMap)
}

// GetDuplicateHandling returns what the statement does about an inserted or updated duplicate. keyID is a catalog.Table.ComputeKeyID.
func (p *Plan) GetDuplicateHandling(keyID string, isInsert bool) (handling DuplicateHandling) {
	if p.query == nil {
		return DuplicateFails
	}
	for _, key := range p.query.suppliedKeys {
		if key.id == keyID && key.isInsert == isInsert {
			handling = max(handling, key.handling)
		}
	}
	return handling
}

// HasArbitratedKey reports whether the statement, and no trigger, supplies a key whose duplicates take its ON CONFLICT action.
func (p *Plan) HasArbitratedKey() bool {
	return p.query != nil && slices.ContainsFunc(p.query.suppliedKeys, func(key suppliedKey) bool {
		return key.handling == DuplicateIsArbitrated && !p.schema.isAssignedByTrigger[key.generatedKey]
	})
}

// applyRedirects replaces destination, which is that of the inserted row r by its shard key, if the request redirects the row.
func (r *tableReference) applyRedirects(destination *shardmap.Destination, in inputs) {
	if in.request.ProposedKeys != nil {
		r.collectProposedKeys(in)
	}
	for _, constraint := range r.constraints {
		if !r.table.FindColumn(constraint.column).HasUniqueDefault {
			continue
		}
		value, isExact := constraint.values.evaluateSingle(in)
		if !isExact {
			continue
		}
		keyValue := KeyValue{Column: constraint.column, Hash: value.computeHash()}
		if redirect, isRedirected := in.request.Redirects[keyValue]; redirect.Shard != "" {
			*destination = redirect
		} else if isRedirected {
			in.request.Redirects[keyValue] = *destination
		}
	}
}
