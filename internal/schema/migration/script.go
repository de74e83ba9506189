package migration

import (
	"maps"
	"reflect"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/rowidentity"
)

// listStatements returns the administrator's statements that make shard ready for rows under the next schema.
func (d *difference) listStatements(shard string) (statements []string, err error) {
	nextMap := d.shardMap.WithSchema(d.next.schema)
	for index := range nextMap.Tables {
		if table := &nextMap.Tables[index]; !reflect.DeepEqual(table, d.earlierTables[table.FormatName()]) {
			statements = append(statements, fence.FormatTriggers(nextMap, shard, table))
		}
	}
	if nextMap.Move == nil || nextMap.Move.IsUnaffected(shard) {
		return appendGrants(statements), nil
	}
	if isIncomplete(nextMap, shard) {
		statements = append(statements, d.listDeferrals(shard)...)
	}
	streamSchema, err := change.NewSchema(nextMap, shard)
	if err != nil {
		return nil, newRefusalError("make it an ordinary column", "%v", err)
	}
	for _, table := range streamSchema.Tables {
		earlier := d.earlierTables[table.QuotedName]
		if earlier == nil && isIncomplete(nextMap, shard) { // Its reader will publish every table.
			statements = append(statements, table.FormatParkedDefinition(), formatLoadedMark(table))
			continue
		} else if earlier == nil {
			statements = append(statements, table.FormatParkedDefinition(), rowidentity.FormatInstallation(table), table.FormatPublication())
			continue
		}
		for _, column := range table.Columns[len(earlier.ListStoredColumns()):] {
			initial := "NULL"
			if text := d.next.shards[0].byName[table.QuotedName].Columns[column.Name].InitialText; text != nil {
				initial = sqltext.QuoteLiteral(*text)
			}
			statements = append(statements, postgres.FormatTableDDL(table.FormatParkedName(), table.FormatParkedColumn(&column, initial)))
		}
	}
	return appendGrants(statements), nil
}

// appendGrants lets the appliers and the searches for generated keys use the tables that statements have changed.
func appendGrants(statements []string) []string {
	if len(statements) == 0 {
		return nil
	}
	return append(statements, postgres.RestrictedGrantsSQL)
}

// appendFinalStatements completes the last script of a shard, and moves its grants to the end.
func (m *Migration) appendFinalStatements(statements []string, final *state) []string {
	statements = slices.DeleteFunc(statements, func(statement string) bool { return statement == postgres.RestrictedGrantsSQL })
	statements = appendGrants(append(statements, fence.FormatSchemaVersion(m.id))) // A table can have a new owner.
	isSameRelation := func(left, right *relation) bool { return left.OID == right.OID }
	if m.shardMap.Move == nil && !maps.EqualFunc(m.states[0].shards[0].byName, final.shards[0].byName, isSameRelation) {
		// A router that has missed an earlier migration may know one of the names with another placement. No name is reused during a move.
		statements = append(statements, fence.FormatMinEpoch(m.id), fence.DropUnusedFunctions)
	}
	return statements
}
