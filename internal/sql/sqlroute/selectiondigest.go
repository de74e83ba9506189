package sqlroute

import (
	"fmt"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// A fetch can show a transaction whose new row neither the list before it nor the list after it has. So if it reads rows that
// it does not lock, both it and the later list return a digest of the values that its select list reads. If those are equal,
// the fetch has the result of that list's snapshot.

// digestLength is that of a result of md5.
const digestLength = 32

// formatDigest returns the digest of the values that targets read. It calls no volatile function of theirs.
func (a *analyzer) formatDigest(targets []*pg.Node, top *scope) string {
	var values []string
	for _, target := range targets {
		value := target.GetResTarget().Val
		if containsNode(a.readsTable, value) && !isStar(value) && !a.isVolatile(value) && !a.schema.containsClass([]*pg.Node{value}, classSet) {
			values = append(values, a.formatExpression(value)) // By itself, a subquery can raise an error that a CASE avoids.
			continue
		}
		walkNodes(func(node *pg.Node) bool {
			if fields := node.GetColumnRef().GetFields(); len(fields) == 1 && isStar(node) {
				for _, item := range top.sources {
					if item.name != "" {
						values = append(values, sqltext.QuoteIdentifier(item.name)+".*")
					}
				}
			} else if fields != nil {
				values = append(values, a.formatExpression(node))
			}
			return node.GetSelectStmt() == nil
		}, value)
	}
	return "pg_catalog.md5(ROW(" + strings.Join(values, ", ") + `)::pg_catalog.text COLLATE pg_catalog."C")`
}

// readsTable reports whether node is a subquery, or can run a function that reads a reference table.
func (a *analyzer) readsTable(node *pg.Node) bool {
	if call := node.GetFuncCall(); call != nil {
		function := a.schema.findUserFunction(call)
		return function != nil && function.readsReferenceTable
	} else if expression := node.GetAExpr(); expression != nil {
		return a.schema.effects.ofOperator[getString(expression.Name[len(expression.Name)-1])].ReadsReferenceTable
	}
	return node.GetSubLink() != nil || node.GetTypeCast() != nil && a.schema.effects.ofOperator[castOperator].ReadsReferenceTable
}

// formatIdentityColumn returns the last column of step. The parameter after firstParameter has the fetched identities.
func (a *analyzer) formatIdentityColumn(selection *pg.SelectStmt, top *scope, step selectionStep, firstParameter int) string {
	if !step.hasDigest {
		return step.identitySQL
	}
	return fmt.Sprintf("pg_catalog.concat(%s, CASE WHEN %[1]s = ANY ($%d::pg_catalog.text[]) THEN %s ELSE pg_catalog.md5('') END)",
		step.identitySQL, firstParameter+1, a.formatDigest(selection.TargetList, top))
}

// FormatFinalList is FormatCandidates for the list after the fetch of identities. It requires ReadsUnlockedRows.
func (s *RowSelection) FormatFinalList(rowCount int, identities []string) (sql string, values []string, err error) {
	sql, err = s.formatStep("", true)
	return sql, []string{strconv.Itoa(rowCount), formatTextArray(identities)}, err
}

// CutDigests removes the digest from the last column of each row of a fetch or a final list, and returns those by identity.
func (s *RowSelection) CutDigests(identities []string) map[string]string {
	digests := map[string]string{}
	for index, text := range identities {
		if length := len(text) - digestLength; s.ReadsUnlockedRows && length >= 0 {
			identities[index], digests[text[:length]] = text[:length], text[length:]
		}
	}
	return digests
}
