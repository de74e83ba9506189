package preflight

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// maxSingleCutReasonCount bounds the size of the map, which stores the reasons.
const maxSingleCutReasonCount = 20

// ListSingleCutReasons returns shardmap.Move.SingleCutReasons for a move to a layout that has newKeys as its TableKeys.
func ListSingleCutReasons(tables []catalog.Table, definitions *catalog.Definitions, newKeys map[string]keyspace.Key) (reasons []string) {
	listKeyColumns := func(table *catalog.Table) (names []string) {
		for _, column := range newKeys[table.FormatName()].Columns {
			names = append(names, column.Name)
		}
		return names
	}
	for _, unproved := range storedcode.FindUnprovedCode(tables, definitions, listKeyColumns) {
		reasons = append(reasons, unproved.String())
	}
	// The router repeats a statement whose write meets a follower row, but cannot repeat a commit.
	for _, code := range sqlroute.AnalyzeImplicitCode(tables, definitions) {
		if code.IsDeferrable && slices.ContainsFunc(code.Uses, func(use sqlroute.TableUse) bool { return use.IsWrite && !use.Table.IsReference }) {
			reasons = append(reasons, describeCode(&code)+" can write during a commit. Make it NOT DEFERRABLE.")
		}
	}
	for index := range definitions.Relations {
		relation := &definitions.Relations[index]
		table := &catalog.Table{Schema: relation.Schema, Name: relation.Name}
		if _, isSharded := newKeys[table.FormatName()]; isSharded {
			reasons = append(reasons, listFilterObstacles(table.FormatName(), relation, listKeyColumns(table))...)
		}
	}
	for _, name := range sqlroute.ListUnfilterableViews(tables, definitions, newKeys) {
		reasons = append(reasons, fmt.Sprintf("view %s has a reader without SELECT on its tables, and routers cannot hide follower rows in its output. "+
			"Grant that SELECT, or let the view return the new key without grouping, sorting or a limit.", name))
	}
	if omittedCount := len(reasons) - maxSingleCutReasonCount; omittedCount > 0 {
		reasons = append(reasons[:maxSingleCutReasonCount], fmt.Sprintf("Further reasons: %d.", omittedCount))
	}
	return reasons
}

// listFilterObstacles returns the reasons for which the routers' filter on keyColumns cannot hide the follower rows of relation.
func listFilterObstacles(tableName string, relation *catalog.Relation, keyColumns []string) (reasons []string) {
	// PostgreSQL evaluates a policy before the filter.
	for _, policy := range slices.Sorted(maps.Keys(relation.PolicyConditions)) {
		if sqlroute.CanConditionFail(relation.PolicyConditions[policy]) {
			reasons = append(reasons, fmt.Sprintf("policy %q of table %s can raise an error for a follower row. "+
				"Let its USING clause compare columns, without a function, a cast or arithmetic on them.", policy, tableName))
		}
	}
	for _, role := range slices.Sorted(maps.Keys(relation.UnreadableColumns)) {
		for _, column := range keyColumns {
			if slices.Contains(relation.UnreadableColumns[role], column) {
				reasons = append(reasons, fmt.Sprintf("role %q cannot read column %q of table %s, by which routers hide follower rows. "+
					"Grant it SELECT on that column.", role, column, tableName))
			}
		}
	}
	return reasons
}
