package migration

import (
	"fmt"
	"maps"
	"reflect"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// listStatements returns the administrator's statements that make shard ready for rows under the next schema.
func (d *difference) listStatements(shard string) (statements []string, err error) {
	nextMap := d.shardMap.WithSchema(d.next.schema)
	for index := range nextMap.Tables {
		if table := &nextMap.Tables[index]; !reflect.DeepEqual(table, d.earlierTables[table.FormatName()]) {
			statements = append(statements, fence.FormatTriggers(nextMap, shard, table))
		}
	}
	if nextMap.Move == nil {
		return statements, nil
	}
	streamSchema, err := change.NewSchema(nextMap, shard)
	if err != nil {
		return nil, refuse("make it an ordinary column", "%v", err)
	}
	for _, table := range streamSchema.Tables {
		earlier := d.earlierTables[table.QuotedName]
		if earlier == nil {
			statements = append(statements, table.FormatParkedDefinition(), table.FormatPublishing())
			continue
		}
		for _, column := range table.Columns[len(earlier.ListStoredColumns()):] {
			initial := "NULL"
			if text := d.next.shards[0].byName[table.QuotedName].Columns[column.Name].InitialText; text != nil {
				initial = postgres.QuoteLiteral(*text)
			}
			statements = append(statements, postgres.FormatTableDDL(table.FormatParkedName(),
				fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s %s DEFAULT %s", table.FormatParkedName(), postgres.QuoteIdentifier(column.Name), column.TypeName, initial)))
		}
	}
	if len(statements) > 0 {
		statements = append(statements, postgres.RestrictedGrantsSQL)
	}
	return statements, nil
}

// listFinalStatements returns the end of the script of every shard.
func (m *Migration) listFinalStatements(final *state) []string {
	statements := []string{fence.FormatSchemaVersion(m.id)}
	isSameRelation := func(left, right *relation) bool { return left.OID == right.OID }
	if m.shardMap.Move == nil && !maps.EqualFunc(m.states[0].shards[0].byName, final.shards[0].byName, isSameRelation) {
		// A router that has missed an earlier migration may know one of the names with another placement. No name is reused during a move.
		statements = append(statements, fence.FormatMinEpoch(m.id), fence.DropUnusedFunctions)
	}
	return statements
}
