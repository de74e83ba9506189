package differential_test

import (
	"fmt"
	"slices"
	"strings"
)

// generateEvaluatedWrite returns a write of which the router must evaluate a part before it knows the shards. It must not refuse it.
func (g *generator) generateEvaluatedWrite() string {
	target := selectOne(g.Rand, g.tables...)
	g.current.mustBeRouted, g.current.isOrdered = true, true
	generate := selectOne(g.Rand, g.generateUnnestInsert, g.generateCopyingInsert, g.generateComputedInsert, g.generateLockingWrite)
	return generate(target) + g.selectText("", " RETURNING a.id, a.total", " RETURNING a.*")
}

// generateUnnestInsert returns the statement of Django's bulk_create.
func (g *generator) generateUnnestInsert(into table) string {
	g.current.mode = min(g.current.mode, modeUnnamed) // An array constant can depend on the settings at Parse.
	var names, typeNames, arrays []string
	rows := make([][]string, 1+g.IntN(5))
	for index := range rows {
		g.ownerIndex = g.IntN(ownerCount)
		names, typeNames, rows[index] = g.generateRow(into, g.generateID())
	}
	for index, name := range names {
		var elements []string
		for _, row := range rows {
			elements = append(elements, `"`+strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(row[index])+`"`)
		}
		if typeName, _, _ := strings.Cut(typeNames[index], " COLLATE"); name != "tags" {
			array := "{" + strings.ReplaceAll(strings.Join(elements, ","), `"NULL"`, nullText) + "}"
			arrays = append(arrays, g.formatValue(array, "array")+"::"+typeName+"[]")
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "tags" }) // unnest would flatten its arrays.
	return fmt.Sprintf("INSERT INTO %s AS a (%s) SELECT * FROM unnest(%s)",
		into.name, strings.Join(names, ", "), strings.Join(arrays, ", "))
}

// generateCopyingInsert gives the usual owner copies of any owner's rows.
func (g *generator) generateCopyingInsert(into table) string {
	const maxRowCount = 3
	copied, keys := "total, currency", ""
	for _, added := range into.columns {
		copied += ", " + added.name
	}
	for index, value := range g.owners[g.ownerIndex] {
		keys += ", " + g.formatValue(value, g.keyTypes[index])
	}
	g.lastID, g.ownerIndex = g.lastID+maxRowCount, g.IntN(ownerCount)
	return fmt.Sprintf(`INSERT INTO %s AS a (id, %s, %s) SELECT %d + row_number() OVER (ORDER BY id), %[2]s%[5]s
		FROM %[1]s WHERE id > 0 AND %[6]s ORDER BY id LIMIT %[7]d`,
		into.name, copied, strings.Join(keyNames, ", "), g.lastID-maxRowCount, keys, g.generateCondition(""), maxRowCount)
}

// generateComputedInsert has expressions and defaults as keys. The defaults are the keys of the first owner.
func (g *generator) generateComputedInsert(into table) string {
	var names, typeNames, values, rows []string
	omittedCount := selectOne(g.Rand, 0, 0, len(keyNames))
	for range 1 + g.IntN(3) {
		g.ownerIndex = g.IntN(ownerCount)
		names, typeNames, values = g.generateRow(into, g.generateID())
		usesDefaults := g.IntN(3) == 0
		for index := omittedCount; index < len(values); index++ {
			if index < len(keyNames) && usesDefaults {
				values[index] = "DEFAULT"
			} else if values[index] = g.formatValue(values[index], typeNames[index]); index < len(keyNames) {
				values[index] = fmt.Sprintf(g.selectText("coalesce(%s::%s)", "(SELECT %s::%s)"), values[index], typeNames[index])
			}
		}
		rows = append(rows, "("+strings.Join(values[omittedCount:], ", ")+")")
	}
	return fmt.Sprintf("INSERT INTO %s AS a (%s) VALUES %s", into.name, strings.Join(names[omittedCount:], ", "), strings.Join(rows, ", "))
}

// generateLockingWrite returns the statement of a job queue.
func (g *generator) generateLockingWrite(target table) string {
	g.current.isOrdered = false
	query := fmt.Sprintf("SELECT id FROM %s WHERE id > 0 AND %s ORDER BY %s, id LIMIT %s FOR UPDATE%s",
		target.name, g.generateCondition(""), g.generateSortKey("total"), g.formatInteger(g.IntN(4)), g.selectText("", " SKIP LOCKED"))
	return fmt.Sprintf(g.selectText("UPDATE %s a SET total = total + 2 WHERE id IN (%s)", "DELETE FROM %s a WHERE id = ANY (ARRAY(%s))",
		"WITH b AS (%[2]s) UPDATE %[1]s a SET total = b.id %% 12 FROM b WHERE a.id = b.id"), target.name, query)
}
