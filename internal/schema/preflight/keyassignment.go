package preflight

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// The router sends an INSERT to the shard of the key that the statement has. If a trigger then assigns another key, the fence
// refuses the row. The move would break such an INSERT, unless the column is in the current key too.

func (c *constraintChecker) checkKeyAssignments(subject string, code *sqlroute.CodeEffects) {
	if !c.isMove || code.Kind != "trigger" {
		return
	}
	for _, column := range c.tableKeys[code.Table].Columns {
		hasSameName := func(other keyspace.Column) bool { return other.Name == column.Name }
		if !slices.ContainsFunc(c.currentKeys[code.Table].Columns, hasSameName) && assignsNewColumn(code.Text, column.Name) {
			c.addProblem(fmt.Sprintf("%s assigns column %q of the new key, after the router has chosen the row's shard", subject, column.Name),
				fmt.Sprintf("have the application supply that value or, if it always does, "+c.colocated.remedyFormat, code.Name))
		}
	}
}

// assignsNewColumn reports whether text, a sqlroute.CodeEffects.Text, gives the column of NEW a value other than that of OLD.
func assignsNewColumn(text, columnName string) bool {
	field := `\."?` + regexp.QuoteMeta(strings.ToLower(columnName)) + `"? `
	assignment := `new` + field + `(: ?)?= `
	text = regexp.MustCompile(assignment+`old`+field+`;`).ReplaceAllString(text, ";")
	return regexp.MustCompile(`(;|\b(begin|then|else|loop)) ` + assignment + `|\binto (strict )?(\S+ , )*new` + field).MatchString(text)
}
