package differential_test

import (
	"fmt"
	"strings"
)

// groupGenerator makes the statements of one table group. The keys of a parent row are owners[id % ownerCount],
// and a child row has its parent's keys and a new id. That keeps the assumptions of --assume-unique and --assume-colocated.
type groupGenerator struct {
	*generator
	group *tableGroup
}

// generateParentID returns an unused id, and sets ownerIndex to its owner.
func (g groupGenerator) generateParentID() int {
	g.lastID++
	g.ownerIndex = g.IntN(ownerCount)
	id := g.lastID*ownerCount + g.ownerIndex
	g.group.parentIDs = append(g.group.parentIDs, id)
	return id
}

// selectParentID returns a used id, and sets ownerIndex to its owner.
func (g groupGenerator) selectParentID() int {
	id := selectOne(g.Rand, g.group.parentIDs...)
	g.ownerIndex = id % ownerCount
	return id
}

// formatIDAndKeys returns the values for id and keyNames.
func (g groupGenerator) formatIDAndKeys(id int) []string {
	values := []string{g.formatInteger(id)}
	for index, value := range g.owners[id%ownerCount] {
		values = append(values, g.formatValue(value, g.keyTypes[index]))
	}
	return values
}

func (g groupGenerator) generateFilter() string {
	switch id := g.selectParentID(); g.IntN(6) {
	case 0:
		return "t.id = " + g.formatInteger(id)
	case 1:
		return g.formatKeyEquality("t.", 0)
	case 2:
		return g.formatKeyEquality("t.", 1) + " AND " + g.formatKeyEquality("t.", 2)
	case 3:
		return "t.total % 7 = " + g.formatInteger(g.IntN(7))
	}
	return g.formatBothKeys("t.")
}

func (g groupGenerator) generateReturning() string {
	return g.selectText("", "", " RETURNING *", " RETURNING id, total")
}

func (g groupGenerator) formatParentInsert(ids ...int) string {
	var rows []string
	supplied := selectOne(g.Rand, g.group.columns...)
	for _, id := range ids {
		rows = append(rows, strings.Join(append(g.formatIDAndKeys(id), g.formatInteger(g.IntN(100)),
			g.selectText("DEFAULT", "'USD'", "'JPY'"), g.formatValue(g.generateValue(supplied), "text")), ", "))
	}
	return "INSERT INTO {parent} AS t (id, {keys}, total, currency, " + supplied.name + ") VALUES (" + strings.Join(rows, "), (") + ")"
}

func (g groupGenerator) generateParentInsert() string {
	ids := make([]int, 1+g.IntN(4))
	for index := range ids {
		ids[index] = g.generateParentID()
	}
	return g.formatParentInsert(ids...) + g.generateReturning()
}

func (g groupGenerator) generateUpsert() string {
	if !g.group.hasFeature("primary key") {
		return g.generateParentInsert()
	}
	return g.formatParentInsert(g.selectParentID(), g.generateParentID()) + g.selectText("", " ON CONFLICT DO NOTHING",
		" ON CONFLICT ON CONSTRAINT key_{group} DO UPDATE SET total = (t.total + excluded.total) % 100") + g.generateReturning()
}

func (g groupGenerator) generateChildInsert() string {
	rows := make([]string, 1+g.IntN(2))
	for index := range rows {
		g.lastID++
		rows[index] = strings.Join(append(g.formatIDAndKeys(g.selectParentID()), g.formatInteger(g.lastID), g.formatInteger(g.IntN(100))), ", ")
	}
	return "INSERT INTO {child} (parent_id, {keys}, id, total) VALUES (" + strings.Join(rows, "), (") + ")" + g.generateReturning()
}

func (g groupGenerator) generateUpdate() string {
	if g.IntN(8) == 0 { // It reads no column, so it needs no SELECT privilege, and no SELECT policy applies.
		return "UPDATE {parent} SET currency = " + g.formatValue(g.selectText("EUR", "USD"), "text")
	}
	return "UPDATE " + g.selectText("{parent}", "{parent}", "{child}") + " t SET total = (total + " + g.formatInteger(g.IntN(30)) +
		") % 100 WHERE " + g.generateFilter() + g.generateReturning()
}

func (g groupGenerator) generateKeyUpdate() string {
	if g.group.hasFeature(idForeignKeyFeature) {
		return g.generateUpdate()
	}
	filter := "id = " + g.formatInteger(g.selectParentID()) + " AND " + g.formatBothKeys("")
	values := g.formatIDAndKeys(g.generateParentID())
	return fmt.Sprintf("UPDATE {parent} SET id = %s, customer_id = %s, tenant_id = %s, account_id = %s WHERE %s%s",
		values[0], values[1], values[2], values[3], filter, g.generateReturning())
}

func (g groupGenerator) generateDelete() string {
	return "DELETE FROM " + g.selectText("{parent}", "{parent}", "{child}", "{audit}") + " t WHERE " +
		g.generateFilter() + g.generateReturning()
}

func (g groupGenerator) generateSelect() string {
	if g.IntN(6) == 0 {
		return "SELECT t.id, c.id, c.total FROM {parent} t LEFT JOIN {child} c USING ({keys}) WHERE " + g.generateFilter()
	}
	return "SELECT " + g.selectText("*", "id, total, current_user, current_setting('app.region')", "count(*), sum(total)") +
		" FROM " + g.selectText("{parent}", "{child}", "{audit}", "{view}") + " t WHERE " + g.generateFilter()
}

func (g groupGenerator) generateGroupStatement(alternatives ...func() string) *statement {
	s := g.generateStatement(selectOne(g.Rand, alternatives...))
	s.sql = g.group.expandTemplate(s.sql)
	return s
}

func (g groupGenerator) generateAnyStatement() *statement {
	return g.generateGroupStatement(g.generateParentInsert, g.generateUpsert, g.generateChildInsert, g.generateChildInsert, g.generateUpdate,
		g.generateUpdate, g.generateUpdate, g.generateKeyUpdate, g.generateDelete, g.generateDelete, g.generateSelect, g.generateSelect)
}

// generateGroupUnit returns one statement or one transaction.
func (g groupGenerator) generateGroupUnit() []*statement {
	if g.IntN(5) > 0 {
		return []*statement{g.generateAnyStatement()}
	}
	unit := []*statement{{sql: "BEGIN"}}
	for range 1 + g.IntN(4) {
		switch added := g.generateAnyStatement(); g.IntN(5) {
		case 0:
			unit = append(unit, &statement{sql: "SAVEPOINT s"}, added, &statement{sql: g.selectText("ROLLBACK TO s", "RELEASE s")})
		case 1:
			setting := g.selectText("LOCAL ROLE writers", "LOCAL app.region = 'west'", "CONSTRAINTS ALL IMMEDIATE")
			unit = append(unit, &statement{sql: "SET " + setting}, added)
		default:
			unit = append(unit, added)
		}
	}
	return append(unit, &statement{sql: g.selectText("COMMIT", "COMMIT", "COMMIT", "ROLLBACK")})
}
