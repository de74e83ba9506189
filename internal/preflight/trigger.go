package preflight

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/keyspace"
)

// A trigger runs on the shard of the row that fired it. The fence refuses a row that it
// writes to the wrong shard, but a row that it reads or updates could simply be absent. No
// analysis of a function is complete, so this check reads the text for the usual mistakes.

// trigger is one row of triggersQuery.
type trigger struct {
	// Table is the result of catalog.Table.FormatName.
	Table, Name, FunctionBody string
}

const triggersQuery = `
SELECT formatted_name, tgname, prosrc
FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid JOIN pg_proc ON pg_proc.oid = tgfoid
WHERE NOT tgisinternal AND tgparentid = 0 AND tgenabled <> 'D' AND tgname !~ '^~?pgrekey_' ORDER BY 1, 2`

const namePartPattern = `(?:"(?:[^"]|"")+"|[\pL_][\pL\d_$]*)`

var (
	commentPattern = regexp.MustCompile(`(?s)--[^\n]*|/\*.*?\*/`)
	// tableUsePattern matches a writing keyword (group 1) or a reading one, and a table name (group 2).
	tableUsePattern = regexp.MustCompile(`(?i)\b(?:((?:insert|merge)\s+into|update|delete\s+from)|from|join)\s+(?:only\s+)?(` +
		namePartPattern + `(?:\.` + namePartPattern + `)?)`)
)

func (c *constraintChecker) checkTrigger(tables []catalog.Table, table *catalog.Table, fired trigger) {
	if c.colocated.matchConstraint(table, fired.Name) || table.IsReference {
		return
	}
	body := commentPattern.ReplaceAllString(fired.FunctionBody, " ")
	var reasons []string
	for _, use := range tableUsePattern.FindAllStringSubmatch(body, -1) {
		if used, err := catalog.ResolveTable(tables, use[2]); err == nil {
			if reason := c.explainTableUse(table, used, use[1] != "", strings.ToLower(body)); reason != "" && !slices.Contains(reasons, reason) {
				reasons = append(reasons, reason)
			}
		}
	}
	if len(reasons) > 0 {
		c.addProblem(fmt.Sprintf("trigger %q of table %s %s", fired.Name, table.FormatName(), strings.Join(reasons, ", and ")),
			fmt.Sprintf("make it use only rows that equal the row that fires it in %s or, if it does, "+c.colocated.remedyFormat, c.keyName, fired.Name))
	}
}

// explainTableUse returns why the rows of used that a trigger of table needs may be on another shard, or "".
func (c *constraintChecker) explainTableUse(table, used *catalog.Table, isWrite bool, lowerCaseBody string) string {
	key, usedKey := c.tableKeys[table.FormatName()], c.tableKeys[used.FormatName()]
	switch {
	case used.IsReference && isWrite:
		return "writes reference table " + used.FormatName() + ", whose other copies would not change"
	case used.IsReference:
		return ""
	case (len(key.Columns) == 0) != (len(usedKey.Columns) == 0):
		return "uses table " + used.FormatName() + ", and only one of the two tables is sharded"
	case len(key.Columns) != len(usedKey.Columns):
		c.forbidSplitTenants(fmt.Sprintf("a trigger of table %s", table.FormatName()))
	}
	if hasForeignKey(table, used) || hasForeignKey(used, table) || strings.Contains(lowerCaseBody, "new.*") {
		return ""
	}
	missing := listMissingColumns(key.Columns[:min(len(key.Columns), len(usedKey.Columns))], func(_ int, column keyspace.Column) bool {
		return strings.Contains(lowerCaseBody, strings.ToLower(column.Name))
	})
	if missing == "" {
		return ""
	}
	return fmt.Sprintf("uses table %s without (%s) of %s, so the rows could be on another shard", used.FormatName(), missing, c.keyName)
}

func hasForeignKey(from, to *catalog.Table) bool {
	return slices.ContainsFunc(from.ForeignKeys, func(foreignKey catalog.ForeignKey) bool { return foreignKey.ReferencedTable == to.FormatName() })
}
