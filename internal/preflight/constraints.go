package preflight

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/keyspace"
)

// exclusionConstraint is one row of exclusionsQuery.
type exclusionConstraint struct {
	// Table is the result of catalog.Table.FormatName.
	Table        string
	Name         string
	IsDeferrable bool
	// EqualColumns names the columns that the constraint compares with =.
	EqualColumns []string
}

const exclusionsQuery = `
SELECT formatted_name, conname, condeferrable, ARRAY(
    SELECT attname FROM unnest(conkey, conexclop) AS element (column_number, operator_oid)
    JOIN pg_attribute ON (attrelid, attnum) = (conrelid, column_number)
    JOIN pg_operator ON pg_operator.oid = operator_oid AND oprname = '=')
FROM pg_constraint JOIN application_relation ON application_relation.oid = conrelid
WHERE contype = 'x' ORDER BY 1, 2`

// assumptions is the constraint names of one flag.
type assumptions struct {
	flag string
	// names is as the operator typed them.
	names []string
	// isMatched[i] is true if names[i] is the name of a constraint.
	isMatched []bool
}

func newAssumptions(flag string, names []string) *assumptions {
	return &assumptions{flag: flag, names: names, isMatched: make([]bool, len(names))}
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
	// tableKeys has no entry for a reference table.
	tableKeys         map[string]keyspace.Key
	unique, colocated *assumptions
	canSplitTenants   bool
}

// checkConstraints checks the unique, exclusion and foreign key constraints, and
// returns whether they allow the rows of one tenant to be in several ranges.
func (r *report) checkConstraints(tables []catalog.Table, exclusions []exclusionConstraint, tableKeys map[string]keyspace.Key, request Request) (canSplitTenants bool) {
	checker := constraintChecker{
		report: r, tableKeys: tableKeys, canSplitTenants: true,
		unique:    newAssumptions("--assume-unique", request.AssumeUnique),
		colocated: newAssumptions("--assume-colocated", request.AssumeColocated),
	}
	for index := range tables {
		table := &tables[index]
		tableName := table.FormatName()
		for _, uniqueIndex := range table.UniqueIndexes {
			checker.checkUniqueness(table, "unique", uniqueIndex.Name, uniqueIndex.Columns, uniqueIndex.IsDeferrable)
		}
		for _, exclusion := range exclusions {
			if exclusion.Table == tableName {
				checker.checkUniqueness(table, "exclusion", exclusion.Name, exclusion.EqualColumns, exclusion.IsDeferrable)
			}
		}
		for _, foreignKey := range table.ForeignKeys {
			checker.checkForeignKey(table, foreignKey)
		}
	}
	for _, assumed := range []*assumptions{checker.unique, checker.colocated} {
		for index, name := range assumed.names {
			if !assumed.isMatched[index] && !strings.EqualFold(name, AssumeAll) {
				r.addProblem(fmt.Sprintf("%s %q names no constraint of that kind", assumed.flag, name), "correct the name or remove the flag")
			}
		}
	}
	return checker.canSplitTenants
}

// checkUniqueness checks a constraint under which only rows with equal values in equalColumns can conflict.
func (c *constraintChecker) checkUniqueness(table *catalog.Table, kind, name string, equalColumns []string, isDeferrable bool) {
	isAssumed := c.unique.matchConstraint(table, name)
	if table.IsReference {
		return
	}
	subject := fmt.Sprintf("%s constraint %s of table %s", kind, pgx.Identifier{name}.Sanitize(), table.FormatName())
	if isDeferrable {
		c.addProblem(subject+" is deferrable, so it is not checked for replicated rows", "recreate it as NOT DEFERRABLE")
	}
	missing := listMissingColumns(c.tableKeys[table.FormatName()].Columns, func(column string) bool { return slices.Contains(equalColumns, column) })
	hasUniqueDefault := slices.ContainsFunc(equalColumns, func(column string) bool { return table.FindColumn(column).HasUniqueDefault })
	switch {
	case missing == "", hasUniqueDefault:
	case isAssumed:
		c.addWarning("%s is enforced only within each new shard; the application must enforce it across shards", subject)
	default:
		c.addProblem(fmt.Sprintf("%s lacks (%s) of the new key, so conflicting rows could be on different shards", subject, missing),
			fmt.Sprintf("add those columns to it or, if the application enforces it, pass --assume-unique %s", name))
	}
}

func (c *constraintChecker) checkForeignKey(table *catalog.Table, foreignKey catalog.ForeignKey) {
	isAssumed := c.colocated.matchConstraint(table, foreignKey.Name)
	referencedKey, isReferencedSharded := c.tableKeys[foreignKey.ReferencedTable]
	if !isReferencedSharded {
		return
	}
	subject := fmt.Sprintf("foreign key %s from table %s to table %s", pgx.Identifier{foreignKey.Name}.Sanitize(), table.FormatName(), foreignKey.ReferencedTable)
	if table.IsReference {
		c.addProblem(subject+" is on every shard, but each referenced row is on one", "drop the foreign key")
		return
	}
	key := c.tableKeys[table.FormatName()]
	commonColumns := key.Columns[:min(len(key.Columns), len(referencedKey.Columns))]
	if len(key.Columns) != len(referencedKey.Columns) {
		if len(commonColumns) == 0 {
			c.addProblem(subject+" joins a table on one shard and a table on all shards", "drop the foreign key, or add the new key's columns to both tables")
			return
		}
		// The two rows have different ids, which only an unsplit tenant keeps in one range.
		c.canSplitTenants = false
		c.addWarning("%s joins tables with different prefixes of the new key, so no tenant is split over several shards", subject)
	}
	missing := listMissingColumns(commonColumns, func(column string) bool {
		position := slices.Index(foreignKey.Columns, column)
		return position >= 0 && foreignKey.ReferencedColumns[position] == column
	})
	switch {
	case missing == "":
	case isAssumed:
		c.addWarning("%s is assumed to join rows with equal (%s); the move cannot finish if any differ", subject, missing)
	default:
		c.addProblem(fmt.Sprintf("%s does not pair (%s) of the new key, so its two rows could be on different shards", subject, missing),
			fmt.Sprintf("add those columns to it or, if they are always equal in both rows, pass --assume-colocated %s", foreignKey.Name))
	}
}

// listMissingColumns returns the comma-separated names of the columns for which isPresent is false.
func listMissingColumns(columns []keyspace.Column, isPresent func(name string) bool) string {
	var missing []string
	for _, column := range columns {
		if !isPresent(column.Name) {
			missing = append(missing, column.Name)
		}
	}
	return strings.Join(missing, ", ")
}
