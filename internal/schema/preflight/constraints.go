package preflight

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// assumptions is the constraint names of one flag or setting.
type assumptions struct {
	// remedyFormat says how to assume the constraint whose name is its argument.
	remedyFormat string
	// names is as the operator typed them.
	names []string
	// isMatched[i] is true if names[i] is the name of a constraint.
	isMatched []bool
}

func newAssumptions(remedyFormat string, names []string) *assumptions {
	return &assumptions{remedyFormat: remedyFormat, names: names, isMatched: make([]bool, len(names))}
}

// matchConstraint reports whether the operator named a constraint of table:
// literally, or as a SQL name that may be qualified by the schema or the table.
func (a *assumptions) matchConstraint(table *catalog.Table, constraint string) bool {
	spellings := [][]string{{constraint}, {table.Schema, constraint}, {table.Name, constraint}, {table.Schema, table.Name, constraint}}
	isAssumed := false
	for index, name := range a.names {
		parts, _ := catalog.ParseQualifiedName(name) // Invalid SQL can still be a literal name.
		if strings.EqualFold(name, AssumeAll) || name == constraint ||
			slices.ContainsFunc(spellings, func(spelling []string) bool { return slices.Equal(spelling, parts) }) {
			a.isMatched[index], isAssumed = true, true
		}
	}
	return isAssumed
}

// constraintChecker checks that PostgreSQL can enforce each constraint on one shard of the new layout.
type constraintChecker struct {
	*report
	// keyName is how messages refer to the key of tableKeys.
	keyName string
	// isMove is true if tableKeys will replace the current keys.
	isMove bool
	// tableKeys has no entry for a reference table.
	tableKeys map[string]keyspace.Key
	// currentKeys is nil if the current layout has one shard.
	currentKeys       map[string]keyspace.Key
	unique, colocated *assumptions
	canSplitTenants   bool
}

// checkConstraints checks the unique, exclusion and foreign key constraints and the implicit code, and
// returns whether they allow the rows of one tenant to be in several ranges. It marks the assumed generated keys of first.tables.
func (r *report) checkConstraints(current *shardmap.Layout, first *source, currentKeys, tableKeys map[string]keyspace.Key,
	request Request,
) (canSplitTenants bool) {
	checker := r.newFlagChecker(Assumptions{Unique: request.AssumeUnique, Colocated: request.AssumeColocated})
	checker.keyName, checker.tableKeys, checker.currentKeys = "the new key", tableKeys, currentKeys
	checker.isMove = true
	checker.checkTables(first.tables, first.definitions)
	checker.checkCodeLimits(current, request.KeyColumns, first)
	checker.checkFlagValues()
	MarkAssumedKeys(first.tables, request.AssumeUnique)
	return checker.canSplitTenants
}

func (r *report) newFlagChecker(assumed Assumptions) *constraintChecker {
	return &constraintChecker{
		report: r, canSplitTenants: true,
		unique:    newAssumptions("pass --assume-unique %s", assumed.Unique),
		colocated: newAssumptions("pass --assume-colocated %s", assumed.Colocated),
	}
}

func (c *constraintChecker) checkFlagValues() {
	c.checkAssumedNames("--assume-unique", c.unique)
	c.checkAssumedNames("--assume-colocated", c.colocated)
}

func formatKeyName(layout *shardmap.Layout) string {
	return fmt.Sprintf("the shard key (%s)", strings.Join(layout.KeyColumns, ", "))
}

// checkAssumedNames refuses each value of flag that has matched no constraint.
func (r *report) checkAssumedNames(flag string, assumed *assumptions) {
	for index, name := range assumed.names {
		if !assumed.isMatched[index] && !strings.EqualFold(name, AssumeAll) {
			r.addProblem(fmt.Sprintf("%s %q names nothing of that kind", flag, name), "correct the name or remove the flag")
		}
	}
}

func (c *constraintChecker) checkTables(tables []catalog.Table, definitions *catalog.Definitions) {
	for index := range tables {
		table := &tables[index]
		for _, uniqueIndex := range table.UniqueIndexes {
			c.checkUniqueness(table, &uniqueIndex)
		}
		for _, foreignKey := range table.ForeignKeys {
			c.checkForeignKey(table, foreignKey)
		}
	}
	c.checkImplicitCode(tables, definitions)
	c.checkConstraintNames(tables, definitions)
}

func (c *constraintChecker) checkUniqueness(table *catalog.Table, index *catalog.UniqueIndex) {
	name, kind := index.Name, "unique"
	isAssumed := c.unique.matchConstraint(table, name)
	if table.IsReference || index.IsInherited {
		return
	}
	if index.IsExclusion {
		kind = "exclusion"
	}
	subject := fmt.Sprintf("%s constraint %s of table %s", kind, pgx.Identifier{name}.Sanitize(), table.FormatName())
	missing := listMissingColumns(c.tableKeys[table.FormatName()].Columns, func(_ int, column keyspace.Column) bool {
		return slices.Contains(index.Columns, column.Name)
	})
	switch {
	case missing == "", table.FindGeneratedColumn(index) != nil:
	case isAssumed:
		c.addWarning("%s is enforced only within each new shard; the application must enforce it across shards", subject)
	default:
		c.addProblem(fmt.Sprintf("%s lacks (%s) of %s, so conflicting rows could be on different shards", subject, missing, c.keyName),
			fmt.Sprintf("add those columns to it or, if the application enforces it, "+c.unique.remedyFormat, name))
	}
}

func (c *constraintChecker) checkForeignKey(table *catalog.Table, foreignKey catalog.ForeignKey) {
	isAssumed := c.colocated.matchConstraint(table, foreignKey.Name)
	referencedKey, isReferencedSharded := c.tableKeys[foreignKey.ReferencedTable]
	if !isReferencedSharded {
		return
	}
	subject := fmt.Sprintf("foreign key %s from table %s to table %s", pgx.Identifier{foreignKey.Name}.Sanitize(),
		table.FormatName(), foreignKey.ReferencedTable)
	if table.IsReference {
		c.addProblem(subject+" is on every shard, but each referenced row is on one", "drop the foreign key")
		return
	}
	key := c.tableKeys[table.FormatName()]
	if len(key.Columns) != len(referencedKey.Columns) {
		if len(key.Columns) == 0 || len(referencedKey.Columns) == 0 {
			c.addProblem(subject+" joins a table on one shard and a table on all shards",
				"drop the foreign key, or add the columns of "+c.keyName+" to both tables")
			return
		}
		c.forbidSplitTenants(subject)
	}
	if unpaired := listUnpairedColumns(foreignKey, c.currentKeys[table.FormatName()],
		c.currentKeys[foreignKey.ReferencedTable]); unpaired != "" {
		c.addWarning("%s does not pair (%s) of the current key; rows that differ in it would be on different shards after a rollback",
			subject, unpaired)
	}
	missing := listUnpairedColumns(foreignKey, key, referencedKey)
	switch {
	case missing == "":
	case isAssumed:
		c.addWarning("%s is assumed to join rows with equal (%s); no range moves while any are known to differ", subject, missing)
	default:
		c.addProblem(fmt.Sprintf("%s does not pair (%s) of %s, so its two rows could be on different shards", subject, missing, c.keyName),
			fmt.Sprintf("add those columns to it or, if they are always equal in both rows, "+c.colocated.remedyFormat, foreignKey.Name))
	}
}

// listUnpairedColumns returns the columns of key that foreignKey does not equate with the column at the same position of referencedKey.
func listUnpairedColumns(foreignKey catalog.ForeignKey, key, referencedKey keyspace.Key) string {
	return listMissingColumns(key.Columns[:min(len(key.Columns), len(referencedKey.Columns))],
		func(keyIndex int, column keyspace.Column) bool {
			position := slices.Index(foreignKey.Columns, column.Name)
			return position >= 0 && foreignKey.ReferencedColumns[position] == referencedKey.Columns[keyIndex].Name
		})
}

// forbidSplitTenants is for rows that have different ids, which only an unsplit tenant keeps in one range.
func (c *constraintChecker) forbidSplitTenants(subject string) {
	if c.canSplitTenants {
		c.addWarning("%s joins tables with different prefixes of the new key, so no tenant is split over several shards", subject)
	}
	c.canSplitTenants = false
}

// listMissingColumns returns the comma-separated names of the columns for which isPresent is false.
func listMissingColumns(columns []keyspace.Column, isPresent func(keyIndex int, column keyspace.Column) bool) string {
	var missing []string
	for keyIndex, column := range columns {
		if !isPresent(keyIndex, column) {
			missing = append(missing, column.Name)
		}
	}
	return strings.Join(missing, ", ")
}
