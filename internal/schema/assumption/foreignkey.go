package assumption

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

//go:embed foreignkey.sql
var foreignKeyQuery string

// foreignKeyScanner joins the tables within each shard: the constraint keeps both rows there, and one snapshot sees both.
type foreignKeyScanner struct {
	shards *shardSet
	// locator is the key by which a referencing row is found again.
	locator *index
	// labelSQL and parentLabelSQL are results of formatRowLabel.
	labelSQL, parentLabelSQL string
	// parentSource has the FROM and WHERE clauses for the row that pgrekey_child refers to, if that has another new key.
	parentSource string
}

// createForeignKeyScanner returns nil if the table lacks constraint.
func createForeignKeyScanner(ctx context.Context, tx pgx.Tx, shards *shardSet, constraint Constraint) (scanner, error) {
	var foreignKey catalog.ForeignKey
	var joinCondition string
	if err := tx.QueryRow(ctx, foreignKeyQuery, constraint.Table, constraint.Name).Scan(&foreignKey, &joinCondition); err != nil {
		return nil, ignoreNoRows(err)
	}
	shardMap, parentName, differences := shards.shardMap, foreignKey.ReferencedTable, []string{"false"}
	for _, pair := range listUnpairedColumns(shardMap.Move.Target, constraint.Table, foreignKey) {
		differences = append(differences, fmt.Sprintf(`pgrekey_child.%s::text IS DISTINCT FROM %s::text COLLATE "C"`,
			sqltext.QuoteIdentifier(pair[0]), sqltext.QuoteIdentifier(pair[1])))
	}
	locator, err := readLocator(ctx, tx, findTable(shardMap, constraint.Table))
	if locator == nil || len(differences) == 1 {
		return nil, err
	}
	return &foreignKeyScanner{
		shards: shards, locator: locator,
		labelSQL: formatRowLabel(shardMap, constraint.Table), parentLabelSQL: formatRowLabel(shardMap, parentName),
		parentSource: fmt.Sprintf("FROM %s WHERE %s AND (%s)", parentName, joinCondition, strings.Join(differences, " OR ")),
	}, nil
}

// readLocator returns the index of the primary key of table. Without one it returns the ctid, so an updated row waits for the next pass.
func readLocator(ctx context.Context, tx pgx.Tx, table *catalog.Table) (*index, error) {
	for _, candidate := range table.UniqueIndexes {
		isTotal := candidate.Predicate == "" && !candidate.IsExclusion && len(candidate.Expressions) == len(candidate.Columns)
		if isTotal && slices.Equal(candidate.Columns, table.PrimaryKey) {
			return readIndex(ctx, tx, table.FormatName(), candidate.Name)
		}
	}
	column := indexColumn{Expression: "ctid", TypeName: "tid"}
	column.Operators.Conflict = "="
	return &index{Table: table.FormatName(), Columns: []indexColumn{column}}, nil
}

func (s *foreignKeyScanner) formatQuery(selection, condition string) string {
	// OFFSET keeps the planner from reading the whole referenced table for each chunk.
	return fmt.Sprintf("SELECT %s FROM ONLY %s AS pgrekey_child WHERE %s AND EXISTS (SELECT %s OFFSET 0)",
		selection, s.locator.Table, condition, s.parentSource)
}

func (s *foreignKeyScanner) scanChunk(ctx context.Context, current *position, report reportFunc) (isFinished bool, err error) {
	return heapScan{
		tableName:   s.locator.Table,
		formatQuery: func(condition string) string { return s.formatQuery(s.locator.formatKey(), condition) },
		checkKeys: func(keys [][]key) error {
			for _, source := range s.shards.members {
				for _, values := range keys[source.index] {
					if err := report(Violation{Shards: [2]string{source.name, source.name}, Key: values}); err != nil {
						return err
					}
				}
			}
			return nil
		},
	}.scanChunk(ctx, s.shards, current)
}

func (s *foreignKeyScanner) describeRows(ctx context.Context, suspect Violation, _ bool) (string, error) {
	shardName := suspect.Shards[0]
	selection := fmt.Sprintf(
		"format('row %%s on %%s refers to row %%s, which has another value of the new key', %s, %s, (SELECT %s %s LIMIT 1))",
		s.labelSQL, sqltext.QuoteLiteral(shardName), s.parentLabelSQL, s.parentSource)
	return s.shards.findShard(shardName).lookUpRow(ctx, s.formatQuery(selection, s.locator.formatConflict(suspect.Key)), nil)
}
