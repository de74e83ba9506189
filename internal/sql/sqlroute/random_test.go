package sqlroute_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

var (
	randomSeed           = flag.Uint64("sqlroute.seed", 1, "seed of the random statements")
	randomStatementCount = flag.Int("sqlroute.statements", 400, "number of random statements for each state of a move")
)

// statementGenerator makes joins and subqueries whose conditions are often, but not always, enough to co-locate their tables.
type statementGenerator struct {
	*rand.Rand
	aliasCount int
	// constants has the usual value of each key column in one statement.
	constants map[string]string
	// joinsByID replaces most equalities of keys with one of id, which is a primary key or a foreign key.
	joinsByID bool
}

var keyColumns = []string{"customer_id", "tenant_id", "account_id"}

func (g *statementGenerator) selectOne(choices ...string) string {
	return choices[g.IntN(len(choices))]
}

func (g *statementGenerator) generateConstant(column string) string {
	if g.constants[column] != "" && g.IntN(5) > 0 {
		return g.constants[column]
	}
	g.constants[column] = fmt.Sprint(g.IntN(4))
	if column == "tenant_id" {
		g.constants[column] = "'t" + g.constants[column] + "'"
	}
	return g.constants[column]
}

// generateRestrictions returns conjuncts that compare the key columns of alias with constants.
func (g *statementGenerator) generateRestrictions(alias string) string {
	conjuncts, probability := []string{fmt.Sprintf("%s.id %% 3 <> %d", alias, g.IntN(3))}, []float64{0, 0, 0.5, 0.95}[g.IntN(4)]
	for _, column := range keyColumns {
		if g.Float64() < probability {
			first, second := g.generateConstant(column), g.generateConstant(column)
			conjuncts = append(conjuncts, alias+"."+column+g.selectOne(" = "+first, " = "+first, " = "+first, " = "+first, " = "+first,
				" IS NULL", " IN ("+first+", "+second+")", " <> "+first))
		}
	}
	return strings.Join(conjuncts, " AND ")
}

// generateCondition returns conjuncts that relate two aliases.
func (g *statementGenerator) generateCondition(first, second string) string {
	if g.joinsByID && g.IntN(6) > 0 {
		return fmt.Sprintf("%s.id = %s.id AND %s", first, second, g.selectOne("true", "true", g.generateRestrictions(second)))
	}
	conjuncts := []string{fmt.Sprintf("%s.id %% 11 = %s.id %% 11", first, second)}
	for _, column := range keyColumns {
		switch choice := g.IntN(30); {
		case choice == 0:
			conjuncts = append(conjuncts, first+".customer_id = "+second+".account_id")
		case choice == 1:
			conjuncts = append(conjuncts, fmt.Sprintf("(%s.%s = %s.%[2]s OR %[1]s.total = 3)", first, column, second))
		case choice > 3:
			conjuncts = append(conjuncts, fmt.Sprintf("%s.%s = %s.%[2]s", first, column, second))
		}
	}
	if g.IntN(3) == 0 {
		conjuncts = append(conjuncts, g.generateRestrictions(g.selectOne(first, second)))
	}
	return strings.Join(conjuncts, " AND ")
}

// generateFromItem returns a FROM item and its aliases. Each has the columns id, total and keyColumns.
func (g *statementGenerator) generateFromItem(depth int) (string, []string) {
	g.aliasCount++
	alias := fmt.Sprint("t", g.aliasCount)
	switch choice := g.IntN(10); {
	case depth > 0 && choice < 5:
		left, leftAliases := g.generateFromItem(depth - 1)
		right, rightAliases := g.generateFromItem(depth - 1)
		return fmt.Sprintf("(%s %s JOIN %s ON %s)", left, g.selectOne("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"), right,
			g.generateCondition(g.selectOne(leftAliases...), g.selectOne(rightAliases...))), append(leftAliases, rightAliases...)
	case depth > 0 && choice < 7:
		return "(" + g.generateSelect(depth-1, "") + ") " + alias, []string{alias}
	case choice == 9 && g.IntN(2) == 0:
		return "(SELECT rate AS id, rate AS total, rate AS customer_id, 't1' AS tenant_id, 1 AS account_id FROM currencies) " +
			alias, []string{alias}
	}
	if g.joinsByID {
		const referencingRows = "(SELECT invoice_id AS id, total, customer_id, tenant_id, account_id FROM lines) "
		return g.selectOne("invoices ", "invoices ", referencingRows, referencingRows, "lines ") + alias, []string{alias}
	}
	return g.selectOne("invoices ", "lines ") + alias, []string{alias}
}

// generateSelect returns a query, which is correlated with outerAlias unless that is empty.
func (g *statementGenerator) generateSelect(depth int, outerAlias string) string {
	from, aliases := g.generateFromItem(depth)
	where := g.generateRestrictions(g.selectOne(aliases...))
	if outerAlias != "" {
		where += " AND " + g.generateCondition(outerAlias, g.selectOne(aliases...))
	}
	total := g.selectOne(aliases...) + ".total"
	if alias := g.selectOne(aliases...); depth > 0 {
		switch g.IntN(10) {
		case 0, 1:
			where += g.selectOne(" AND ", " AND NOT ") + "EXISTS (" + g.generateSelect(depth-1, alias) + ")"
		case 2:
			where += fmt.Sprintf(" AND (%[1]s.customer_id, %[1]s.tenant_id, %[1]s.account_id) %s (SELECT customer_id, tenant_id, "+
				"account_id FROM (%s) s)",
				alias, g.selectOne("IN", "IN", "NOT IN"), g.generateSelect(depth-1, ""))
		case 3:
			total = "(SELECT sum(total) FROM (" + g.generateSelect(depth-1, alias) + ") s)"
		case 4, 5:
			if g.joinsByID {
				where += fmt.Sprintf(" AND %s.id %s (SELECT id FROM (%s) s%s)", alias, g.selectOne("IN", "NOT IN"), g.generateSelect(depth-1, ""),
					g.selectOne("", " ORDER BY total", " GROUP BY id HAVING count(*) > 1"))
			}
		}
	}
	keyAlias := g.selectOne(aliases...)
	keys := fmt.Sprintf("%s.customer_id, %s.tenant_id, %[1]s.account_id",
		keyAlias, g.selectOne(append(aliases, keyAlias, keyAlias, keyAlias)...))
	if g.joinsByID && g.IntN(5) == 0 {
		return fmt.Sprintf("SELECT %s.id, sum(DISTINCT %s) AS total, count(*) AS customer_id, max(%s.tenant_id) AS tenant_id, 1 AS account_id "+
			"FROM %s WHERE %s GROUP BY 1 HAVING count(*) <> 3", g.selectOne(aliases...), total, keyAlias, from, where)
	}
	if g.IntN(8) == 0 {
		return fmt.Sprintf("SELECT count(*) AS id, sum(%s) AS total, %s FROM %s WHERE %s GROUP BY 3, 4, 5", total, keys, from, where)
	}
	return fmt.Sprintf("SELECT %s.id, %s AS total, %s FROM %s WHERE %s%s", g.selectOne(aliases...), total, keys, from, where,
		g.selectOne("", "", "", "", "", " ORDER BY 2, 1, 3, 4, 5 LIMIT 9"))
}

func (g *statementGenerator) generateStatement() string {
	g.aliasCount, g.constants = 0, map[string]string{}
	if g.IntN(8) > 0 {
		return g.generateSelect(1+g.IntN(2), "")
	}
	from, aliases := g.generateFromItem(1)
	return fmt.Sprintf("DELETE FROM lines target USING %s WHERE %s AND %s RETURNING target.id, target.total",
		from, g.generateCondition("target", g.selectOne(aliases...)), g.generateRestrictions("target"))
}

// foreignKeySQL replaces the references that cross shards with NULL.
const foreignKeySQL = "UPDATE lines SET invoice_id = NULL WHERE id > 5000;"

// Each random statement is refused or has exactly the result of the unsharded database.
func TestPlan_Route_RandomStatements(t *testing.T) {
	t.Parallel()
	for joinsByID, statementCount := range map[bool]int{false: *randomStatementCount, true: *randomStatementCount / 2} {
		generator := &statementGenerator{Rand: rand.New(rand.NewPCG(*randomSeed, 0)), joinsByID: joinsByID}
		for _, state := range moveStates {
			var statements []string
			for range statementCount {
				statements = append(statements, generator.generateStatement())
			}
			t.Run(fmt.Sprintf("%s, foreign key %t", state, joinsByID), func(t *testing.T) {
				t.Parallel()
				compareStatements(t, state, joinsByID, statements)
			})
		}
	}
}

func compareStatements(t *testing.T, state moveState, hasForeignKey bool, statements []string) {
	cluster := startCluster(t)
	if hasForeignKey {
		cluster.rowChangeSQL = foreignKeySQL
		executeSQL(t, cluster.unsharded, foreignKeySQL)
		lines, err := catalog.ResolveTable(cluster.tables, "lines")
		require.NoError(t, err)
		lines.ForeignKeys = []catalog.ForeignKey{
			{Columns: []string{"invoice_id"}, ReferencedTable: `"public"."invoices"`, ReferencedColumns: []string{"id"}},
		}
	}
	cluster.installState(state)
	answeredCount := 0
	for _, sql := range statements {
		if refusal := cluster.requireSameResult(t, execution{sql: sql}); refusal == nil {
			answeredCount++
		} else {
			t.Log(refusal, sql)
		}
	}
	t.Logf("%d of %d statements were answered, with %d gathers", answeredCount, len(statements), cluster.gatherCount)
	require.Greater(t, answeredCount, len(statements)*97/100)
}
