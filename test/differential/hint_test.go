package differential_test

import (
	"fmt"
	"strings"
)

// generateHint returns a hint on some key columns, usually with the values of the usual owner, and the equivalent condition.
func (g *generator) generateHint() (hint, condition string) {
	var equalities []string
	for _, keyIndex := range selectOne(g.Rand, []int{0, 1, 2}, []int{0, 1, 2}, []int{0}, []int{1, 2}, []int{2}) {
		value := selectOne(g.Rand, g.owners[g.ownerIndex], g.owners[g.ownerIndex], g.owners[g.ownerIndex],
			selectOne(g.Rand, g.owners...))[keyIndex]
		if value == nullText {
			value = formatKeyValue(g.keyTypes[keyIndex], 0)
		}
		equalities = append(equalities, keyNames[keyIndex]+" = "+quoteText(value))
	}
	return strings.Join(equalities, ", "), strings.Join(equalities, " AND ")
}

func quoteText(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// generateHintedStatement returns a statement without its hint. Its referenceSQL has condition on every table.
func (g *generator) generateHintedStatement(condition string) *statement {
	first, second := selectOne(g.Rand, g.tables...).name, g.selectText(selectOne(g.Rand, g.tables...).name, "positive_rows")
	// The arguments of a template are two sources and one more conjunct.
	generated := g.generateStatement(func() string {
		where := strings.ReplaceAll(g.selectText("true", "a.id % 2 = 0"), "%", "%%")
		if g.IntN(2) == 0 {
			where = strings.ReplaceAll(g.generateCondition("a."), "%", "%%")
		}
		return g.selectText(
			"SELECT * FROM %[1]s a WHERE "+where,
			"SELECT count(*), sum(total) FROM %[2]s a WHERE "+where,
			"SELECT a.id, b.id FROM %[1]s a LEFT JOIN %[2]s b ON a.id %% 4 = b.id %% 4 WHERE "+where,
			"SELECT id FROM %[1]s a WHERE NOT EXISTS (SELECT FROM %[2]s b WHERE b.total > a.total) AND "+where,
			"UPDATE "+first+" a SET total = (total + 17) %% 97 WHERE %[3]s AND "+where+" RETURNING id",
			"UPDATE "+first+" a SET account_id = "+quoteText(formatKeyValue(g.keyTypes[2], g.IntN(5)))+
				" WHERE %[3]s AND id > 0 AND id %% 5 = 0 AND "+where+" RETURNING id",
			"DELETE FROM "+first+" a WHERE %[3]s AND id %% 7 = 0 AND "+where)
	})
	formatSource := func(name string) string { return "(SELECT * FROM " + name + " WHERE " + condition + ")" }
	generated.referenceSQL = fmt.Sprintf(generated.sql, formatSource(first), formatSource(second), condition)
	generated.sql = fmt.Sprintf(generated.sql, first, second, "true")
	return generated
}

// generateHintedUnit returns a statement with a hint in a comment, or a transaction that sets one.
func (g *generator) generateHintedUnit() []*statement {
	hint, condition := g.generateHint()
	hinted := g.generateHintedStatement(condition)
	if g.IntN(2) == 0 {
		hinted.sql = g.selectText("/* pgrekey: "+hint+" */ "+hinted.sql, hinted.sql+" -- pgrekey: "+hint)
		return []*statement{hinted}
	}
	setting := g.selectText("SET LOCAL pgrekey.hint = "+quoteText(hint), "SELECT set_config('pgrekey.hint', "+quoteText(hint)+", true)")
	return []*statement{
		{sql: "BEGIN"}, {sql: "SAVEPOINT s"}, {sql: setting}, {sql: "SET LOCAL lock_timeout = '1 min'"}, hinted,
		{sql: g.selectText("ROLLBACK TO s", "SET LOCAL pgrekey.hint TO DEFAULT")}, g.generateStatement(g.generateRead), {sql: "COMMIT"},
	}
}
