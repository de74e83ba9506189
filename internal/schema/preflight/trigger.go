package preflight

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A trigger, rule, default, constraint, policy, operator or cast runs on the shard of its statement. A row that it
// reads, updates or deletes is simply absent if it is on another shard, so only the operator can accept such a use.
// An inserted row cannot give a wrong answer, because the fence refuses it on the wrong shard.

func (c *constraintChecker) checkImplicitCode(tables []catalog.Table, definitions *catalog.Definitions) {
	codes := sqlroute.AnalyzeImplicitCode(tables, definitions)
	if c.isMove {
		for _, writer := range sqlroute.ListShardedWriters(tables, definitions, codes) {
			c.addProblem(describeCode(writer)+" can write sharded rows, so every write that fires it would fail during the move",
				"write those rows in the application, or disable it until the move has ended")
		}
	}
	for _, code := range codes {
		subject, table := describeCode(&code), findCodeTable(tables, &code)
		if change := code.FindSessionChange(); change != "" {
			c.addProblem(subject+" "+change+", which would change the session of one pooled connection",
				"limit the change to the transaction, with SET LOCAL, set_config(..., true) or ON COMMIT DROP")
			continue
		}
		if code.CallsSetval() {
			c.addProblem(subject+" calls setval, after which two shards could issue the same value",
				"remove the call; routers advance a sequence past each supplied value of a generated key")
		}
		if c.colocated.matchConstraint(table, code.Name) {
			continue
		}
		c.checkKeyAssignments(subject, &code)
		var reasons []string
		if code.UnsafeCause != "" {
			reasons = append(reasons, "cannot be checked, because it "+code.UnsafeCause)
		}
		for _, use := range code.Uses {
			if reason := c.explainTableUse(table, use, code.Text); reason != "" && !slices.Contains(reasons, reason) {
				reasons = append(reasons, reason)
			}
		}
		if len(reasons) > 0 {
			c.addProblem(subject+" "+strings.Join(reasons, ", and "),
				fmt.Sprintf("change it or, if it uses only rows that equal those of its statement in %s, "+c.colocated.remedyFormat,
					c.keyName, code.Name))
		}
	}
}

// checkOwnerRights refuses the code that would gain rights from pgrekey's role. It precedes every query of a table, which can run that code.
func checkOwnerRights(definitions *catalog.Definitions) error {
	var r report
	for index, excess := range sqlroute.ListOwnerExcesses(definitions) {
		if code := definitions.ImplicitCode[index]; excess != "" {
			r.addProblem(describeCode(&sqlroute.CodeEffects{ImplicitCode: code})+" "+excess+", and pgrekey would run it with every owner's rights",
				"grant its owner that right, or make its function SECURITY DEFINER")
		}
	}
	return r.getRefusal()
}

// explainTableUse returns why the rows that code of table needs for use may be on another shard, or "".
func (c *constraintChecker) explainTableUse(table *catalog.Table, use sqlroute.TableUse, lowerCaseText string) string {
	used := use.Table
	key, usedKey := c.tableKeys[table.FormatName()], c.tableKeys[used.FormatName()]
	switch {
	case used.IsReference && use.IsWrite && (!table.IsReference || table.Name == ""):
		return "writes reference table " + used.FormatName() + ", whose other copies would not change"
	case used.IsReference:
		return ""
	case table.IsReference:
		return "can run on any shard, but uses table " + used.FormatName()
	case (len(key.Columns) == 0) != (len(usedKey.Columns) == 0):
		return "uses table " + used.FormatName() + ", and only one of the two tables is sharded"
	case len(key.Columns) == 0:
		return ""
	case !use.IsInsert:
		return "uses rows of table " + used.FormatName() + ", which could be on another shard"
	case len(key.Columns) != len(usedKey.Columns):
		c.forbidSplitTenants(fmt.Sprintf("a trigger of table %s", table.FormatName()))
	}
	if table.HasForeignKeyTo(used) || used.HasForeignKeyTo(table) || strings.Contains(lowerCaseText, "new.*") {
		return ""
	}
	missing := listMissingColumns(key.Columns[:min(len(key.Columns), len(usedKey.Columns))], func(_ int, column keyspace.Column) bool {
		return strings.Contains(lowerCaseText, strings.ToLower(column.Name))
	})
	if missing == "" {
		return ""
	}
	return fmt.Sprintf("inserts into table %s without (%s) of %s, so the rows could belong on another shard",
		used.FormatName(), missing, c.keyName)
}
