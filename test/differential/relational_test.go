package differential_test

import "fmt"

// generateRelationalStatement returns a statement of the shapes that ORMs send, whose joins and groups lack the shard keys.
func (g *generator) generateRelationalStatement() string {
	first, second := selectOne(g.Rand, g.tables...), selectOne(g.Rand, g.tables...)
	key := g.selectText("id", "total", "customer_id", "tenant_id")
	join := fmt.Sprintf("a.%s = b.%[1]s", key)
	if key != "id" {
		join += " AND a.id % 7 = b.id % 7"
	}
	g.current.mustBeRouted = true
	switch g.IntN(5) {
	case 0, 1:
		return g.generateAggregation(first)
	case 2:
		g.current.mustBeRouted = first.uniqueColumns != ""
		return fmt.Sprintf("%s AND %s AND %s%s",
			g.selectText("UPDATE "+first.name+" a SET total = 14 + id % 80 WHERE id > 0", "DELETE FROM "+first.name+" a WHERE id % 23 = 0"),
			g.generateCondition("a."), g.generateSubqueryCondition(second, key, join), g.selectText("", " RETURNING a.*"))
	case 3:
		return fmt.Sprintf("SELECT a.*, (SELECT total FROM %s b WHERE %s ORDER BY id DESC, total LIMIT 1) FROM %s a WHERE %s AND %s",
			second.name, join, first.name, g.generateCondition("a."), g.generateSubqueryCondition(second, key, join))
	}
	from := fmt.Sprintf("%s a %s JOIN %s b ON %s LEFT JOIN currencies ON currencies.code = b.currency WHERE %s", first.name,
		g.selectText("INNER", "LEFT", "RIGHT", "FULL"), g.selectText(second.name, "positive_rows"), join, g.generateOuterCondition())
	if first.uniqueColumns != "id" || g.IntN(2) == 0 {
		return "SELECT " + g.selectText("*", "DISTINCT a.*", "count(DISTINCT a.id), sum(rate)") + " FROM " + from
	}
	g.current.isOrdered = true
	return "SELECT a.*, count(b.id) FROM " + from + " GROUP BY a.id HAVING count(b.id) <> 2 ORDER BY sum(rate), a.id" + g.generateLimit()
}

func (g *generator) generateSubqueryCondition(other table, key, join string) string {
	switch negation := g.selectText("", "", "NOT "); g.IntN(4) {
	case 0:
		return fmt.Sprintf("%sEXISTS (SELECT 1 FROM %s b WHERE %s AND b.total > 30 LIMIT 1)", negation, other.name, join)
	case 1:
		return fmt.Sprintf("a.%s %sIN (SELECT %[1]s FROM %[3]s WHERE total < 40%[4]s)", key, negation, other.name,
			g.selectText("", " GROUP BY 1 HAVING count(*) % 2 = 1", " ORDER BY 1"))
	case 2:
		return fmt.Sprintf("a.%s IN (SELECT %[1]s FROM %s ORDER BY total, 1 LIMIT %s)", key, other.name, g.formatInteger(g.IntN(9)))
	}
	return fmt.Sprintf("a.total > (SELECT avg(total) FROM %s WHERE %s)", other.name, g.generateCondition(""))
}

func (g *generator) generateAggregation(from table) string {
	name, other := selectOne(g.Rand, from.columns...).name, selectOne(g.Rand, from.columns...).name
	rows := from.name + " WHERE " + g.generateCondition("")
	switch g.IntN(5) {
	case 0:
		return fmt.Sprintf("SELECT %s, count(DISTINCT %s), sum(total) / count(*), round(avg(total), 2) FROM %s GROUP BY 1 HAVING count(*) > %s",
			name, other, rows, g.formatInteger(g.IntN(3)))
	case 1:
		return fmt.Sprintf("SELECT count(*) FROM (SELECT DISTINCT %s, %s FROM %s) s", g.selectText("id", "customer_id", other), name, rows)
	case 2:
		return fmt.Sprintf("SELECT count(*), avg(amount) FROM (SELECT sum(total) AS amount FROM %s GROUP BY %s ORDER BY 1%s) s",
			rows, g.selectText("id", "tenant_id, account_id", name), g.generateLimit())
	case 3:
		return fmt.Sprintf("SELECT currency, json_agg(%s ORDER BY %[1]s), array_agg(DISTINCT total) FROM %s GROUP BY 1", name, rows)
	}
	return fmt.Sprintf("SELECT id, %s, rank() OVER (PARTITION BY currency ORDER BY %s) FROM %s", name, g.generateSortKey(other), rows)
}

// generateHeldCursor returns the DECLARE of a cursor that stays open while a step of the move runs.
func (g *generator) generateHeldCursor() string {
	g.current.mustBeRouted = true
	return fmt.Sprintf("DECLARE held NO SCROLL CURSOR WITH HOLD FOR "+
		"SELECT id, total, currency FROM %s WHERE %s OR id %% 2 = 0 ORDER BY 1, 2, 3",
		selectOne(g.Rand, g.tables...).name, g.generateCondition(""))
}

// generateFetches returns the statements that read and close that cursor.
func (g *generator) generateFetches() (statements []*statement) {
	for _, sql := range []string{"FETCH FORWARD 7 FROM held", "MOVE 3 IN held", "FETCH ALL FROM held", "CLOSE held"} {
		statements = append(statements, g.generateStatement(func() string { return sql }))
		g.current.isOrdered, g.current.mustBeRouted = true, true
	}
	return statements
}
