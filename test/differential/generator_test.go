package differential_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

type protocolMode int

const (
	modeSimple protocolMode = iota
	modeUnnamed
	modePrepared
)

// statement is one request.
type statement struct {
	sql                    string
	mode                   protocolMode
	values                 [][]byte
	typeOIDs               []uint32
	formats, resultFormats []int16
	copyInput              string
	// referenceSQL, unless empty, is the text for the plain server.
	referenceSQL string
	// isOrdered is true if ORDER BY gives the rows a total order.
	isOrdered bool
	// mustBeRouted is true if the statement alone is never refused.
	mustBeRouted bool
}

// generator makes statements whose conditions often, but not always, select one shard.
//
// No two rows have the same id. An id below zero belongs to one owner and never
// changes its key, so that a duplicate is a duplicate on one shard.
type generator struct {
	*rand.Rand
	*schema
	lastID int
	// ownerIndex is the usual owner of the current statement or transaction.
	ownerIndex int
	current    *statement
}

func (g *generator) selectText(choices ...string) string { return selectOne(g.Rand, choices...) }

// formatValue returns a constant or a new parameter for text, which is a value of typeName.
func (g *generator) formatValue(text, typeName string) string {
	number, err := strconv.ParseInt(text, 10, 64)
	isInteger := err == nil && strings.Contains(typeName, "int")
	if g.current.mode == modeSimple || g.IntN(8) == 0 {
		if text == nullText || isInteger && g.IntN(4) > 0 {
			return text
		}
		return "'" + strings.ReplaceAll(text, "'", "''") + "'"
	}
	value, typeOID, format := []byte(text), uint32(0), int16(pgtype.TextFormatCode)
	if text == nullText {
		value = nil
	} else if isInteger && g.IntN(2) == 0 {
		value, typeOID, format = binary.BigEndian.AppendUint64(nil, uint64(number)), pgtype.Int8OID, pgtype.BinaryFormatCode
	}
	s := g.current
	s.values, s.typeOIDs, s.formats = append(s.values, value), append(s.typeOIDs, typeOID), append(s.formats, format)
	return "$" + strconv.Itoa(len(s.values))
}

func (g *generator) formatInteger(value int) string {
	return g.formatValue(strconv.Itoa(value), "bigint")
}

func (g *generator) generateValue(of column) string {
	return selectOne(g.Rand, append(slices.Clone(of.values), nullText)...)
}

func (g *generator) formatKeyEquality(alias string, keyIndex int) string {
	value := g.owners[g.ownerIndex][keyIndex]
	if value == nullText {
		return alias + keyNames[keyIndex] + " IS NULL"
	}
	return alias + keyNames[keyIndex] + " = " + g.formatValue(value, g.keyTypes[keyIndex])
}

func (g *generator) formatBothKeys(alias string) string {
	return g.formatKeyEquality(alias, 0) + " AND " + g.formatKeyEquality(alias, 1) + " AND " + g.formatKeyEquality(alias, 2)
}

// generateCondition restricts some of the key columns of alias, which is empty or ends with a period.
func (g *generator) generateCondition(alias string) string {
	conjuncts := []string{g.selectText("true", "true", alias+"id % 3 <> 0", alias+"total < 50", alias+"currency = 'USD'")}
	for _, keyIndex := range selectOne(g.Rand, []int{0, 1, 2}, []int{0, 1, 2}, []int{0, 1, 2}, []int{0}, []int{1, 2},
		[]int{1}, []int{0, 2}, nil) {
		name, typeName := alias+keyNames[keyIndex], g.keyTypes[keyIndex]
		own, other := g.owners[g.ownerIndex][keyIndex], selectOne(g.Rand, g.owners...)[keyIndex]
		switch g.IntN(16) {
		case 0:
			conjuncts = append(conjuncts, fmt.Sprintf("%s IN (%s, %s)", name, g.formatValue(own, typeName), g.formatValue(other, typeName)))
		case 1:
			array := strings.NewReplacer(`"NULL"`, nullText, `\`, `\\`).Replace(fmt.Sprintf(`{"%s","%s"}`, own, other))
			conjuncts = append(conjuncts, fmt.Sprintf("%s = ANY (%s)", name, g.formatValue(array, "array")))
		case 2:
			conjuncts = append(conjuncts, fmt.Sprintf("(%s OR %stotal = 7)", g.formatKeyEquality(alias, keyIndex), alias))
		case 3:
			conjuncts = append(conjuncts, name+g.selectText(" <> ", " >= ")+g.formatValue(own, typeName))
		default:
			conjuncts = append(conjuncts, g.formatKeyEquality(alias, keyIndex))
		}
	}
	return strings.Join(conjuncts, " AND ")
}

// generateJoinCondition relates the aliases a and b, usually on both keys.
func (g *generator) generateJoinCondition() string {
	conjuncts := []string{"a.id % 4 = b.id % 4"}
	for _, name := range keyNames {
		if g.IntN(10) > 0 {
			conjuncts = append(conjuncts, fmt.Sprintf("a.%s = b.%[1]s", name))
		}
	}
	if g.IntN(4) == 0 {
		conjuncts = append(conjuncts, g.generateCondition(g.selectText("a.", "b.")))
	}
	return strings.Join(conjuncts, " AND ")
}

// generateOuterCondition returns a WHERE clause that often keeps the rows that an outer join adds.
func (g *generator) generateOuterCondition() string {
	if g.IntN(2) == 0 {
		return g.generateCondition("a.")
	}
	return g.selectText("true", "true", "a."+g.selectText(keyNames...)+" IS NULL")
}

func (g *generator) generateSortKey(name string) string {
	return name + g.selectText("", " DESC") + g.selectText("", "", " NULLS FIRST", " NULLS LAST")
}

func (g *generator) generateLimit() string {
	switch g.IntN(3) {
	case 0:
		return " LIMIT " + g.formatInteger(g.IntN(20))
	case 1:
		return " LIMIT " + g.formatInteger(g.IntN(20)) + " OFFSET " + g.formatInteger(g.IntN(6))
	}
	return ""
}

func (g *generator) generateRead() string {
	first, second := selectOne(g.Rand, g.tables...), selectOne(g.Rand, g.tables...)
	name := g.selectText(selectOne(g.Rand, first.columns...).name, selectOne(g.Rand, first.columns...).name,
		"total", g.selectText(keyNames...))
	source := g.selectText(first.name, first.name, "positive_rows")
	switch g.IntN(13) {
	case 0:
		g.current.mustBeRouted = true
		return fmt.Sprintf("SELECT * FROM %s WHERE %s%s", source, g.generateCondition(""), g.selectText("", "", " ORDER BY id"))
	case 1:
		g.current.mustBeRouted = true
		return fmt.Sprintf("SELECT id, total, rank() OVER (ORDER BY total) FROM %s WHERE %s%s",
			source, g.formatBothKeys(""), g.selectText("", " UNION SELECT 0, 0, 0"))
	case 2, 3:
		g.current.isOrdered = true
		return fmt.Sprintf("SELECT id, %s FROM %s WHERE %s ORDER BY %s, id%s",
			name, first.name, g.generateCondition(""), g.generateSortKey(g.selectText(name, "2")), g.generateLimit())
	case 4:
		g.current.mustBeRouted = true
		return fmt.Sprintf("SELECT count(*), sum(total), avg(total), min(total), max(id), count(total) FILTER (WHERE id > 0), "+
			"coalesce(sum(get_rate(currency)), 0) FROM %s WHERE %s",
			source, g.generateCondition(""))
	case 5:
		g.current.isOrdered = true
		return fmt.Sprintf("SELECT %s, count(*), %s FROM %s WHERE %s GROUP BY 1%s ORDER BY %s1%s", name,
			g.selectText("sum(total)", "avg(total)", "max(currency)", "count(DISTINCT total)"), first.name, g.generateCondition(""),
			g.selectText("", "", "", " HAVING count(*) > 1"), g.selectText("", "count(*) DESC, "), g.generateLimit())
	case 6:
		return fmt.Sprintf("SELECT %s FROM %s WHERE %s",
			g.selectText("DISTINCT "+name, "DISTINCT currency, "+name, "min("+name+"), max("+name+")"), first.name, g.generateCondition(""))
	case 7, 8:
		return fmt.Sprintf("SELECT %s FROM %s a %s JOIN %s b ON %s WHERE %s", g.selectText("a.id, b.id, b.total", "count(*), sum(b.total)"),
			source, g.selectText("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"), second.name, g.generateJoinCondition(),
			g.generateOuterCondition())
	case 9:
		return fmt.Sprintf("SELECT id, (SELECT sum(total) FROM %s b WHERE %s) FROM %s a WHERE %s AND %sEXISTS (SELECT FROM %s b WHERE %s)",
			second.name, g.generateJoinCondition(), first.name, g.generateCondition(""), g.selectText("", "NOT "), source, g.generateJoinCondition())
	case 10:
		return fmt.Sprintf("SELECT a.id, rate FROM %s a %s JOIN currencies ON currencies.code = currency AND %s WHERE %s",
			source, g.selectText("", "LEFT", "RIGHT"), g.generateCondition("a."), g.generateOuterCondition())
	case 11:
		return fmt.Sprintf("SELECT id FROM %s WHERE %s FOR %s", source, g.generateCondition(""), g.selectText("UPDATE", "SHARE"))
	}
	g.current.mode, g.current.isOrdered, g.current.mustBeRouted = modeSimple, true, true
	return fmt.Sprintf("COPY (SELECT * FROM %s WHERE %s ORDER BY id) TO STDOUT %s",
		source, g.generateCondition(""), g.selectText("", "CSV HEADER", "BINARY"))
}

// generateRow returns the names, the types and the values of a new row of the usual owner.
func (g *generator) generateRow(into table, id int) (names, typeNames, values []string) {
	names, typeNames =
		slices.Concat(keyNames, []string{"id", "total", "currency"}), slices.Concat(g.keyTypes, []string{"bigint", "bigint", "text"})
	values = slices.Concat(g.owners[g.ownerIndex], []string{
		strconv.Itoa(id), strconv.Itoa(g.IntN(100) - 20), g.selectText("EUR", "USD", "USD", "JPY", nullText),
	})
	for _, added := range into.columns {
		names, typeNames, values = append(names, added.name), append(typeNames, added.typeName), append(values, g.generateValue(added))
	}
	return names, typeNames, values
}

func (g *generator) generateID() int {
	g.lastID++
	return g.lastID
}

func (g *generator) generateInsert(into table, ids ...int) string {
	var names, rows []string
	for index, id := range ids {
		if index > 0 && g.IntN(5) == 0 {
			g.ownerIndex = g.IntN(ownerCount)
		}
		var typeNames, values []string
		names, typeNames, values = g.generateRow(into, id)
		for valueIndex, value := range values {
			values[valueIndex] = g.formatValue(value, typeNames[valueIndex])
		}
		rows = append(rows, "("+strings.Join(values, ", ")+")")
	}
	g.current.mustBeRouted = true
	return fmt.Sprintf("INSERT INTO %s AS a (%s) VALUES %s", into.name, strings.Join(names, ", "), strings.Join(rows, ", "))
}

func (g *generator) generateCopyIn(into table) string {
	g.current.mode, g.current.mustBeRouted = modeSimple, true
	var names, values []string
	for range 2 {
		names, _, values = g.generateRow(into, g.generateID())
		for index, value := range values {
			values[index] = strings.ReplaceAll(`"`+strings.ReplaceAll(value, `"`, `""`)+`"`, `"NULL"`, "")
		}
		g.current.copyInput += strings.Join(values, ",") + "\n"
		g.ownerIndex = selectOne(g.Rand, g.ownerIndex, g.ownerIndex, g.IntN(ownerCount))
	}
	return fmt.Sprintf("COPY %s (%s) FROM STDIN CSV", into.name, strings.Join(names, ", "))
}

func (g *generator) generateWrite() string {
	target, other := selectOne(g.Rand, g.tables...), selectOne(g.Rand, g.tables...)
	changed, returning := selectOne(g.Rand, target.columns...), g.selectText("", " RETURNING a.id, a.total", " RETURNING a.*")
	switch g.IntN(14) {
	case 0, 1:
		return g.generateInsert(target, g.generateID()) + returning
	case 2:
		return g.generateInsert(target, g.generateID(), g.generateID()) + returning
	case 3:
		if target.uniqueColumns == "" {
			return g.generateInsert(target, g.generateID())
		}
		return g.generateInsert(target, -1-g.ownerIndex) +
			g.selectText("", " ON CONFLICT DO NOTHING", " ON CONFLICT ("+target.uniqueColumns+") DO UPDATE SET total = a.total + excluded.total") +
			returning
	case 4:
		return g.generateCopyIn(target)
	case 5:
		return fmt.Sprintf("INSERT INTO %s AS a (id, total, %s) SELECT %d, total, %[2]s FROM %[4]s WHERE %[5]s ORDER BY id LIMIT 1%[6]s",
			target.name, strings.Join(keyNames, ", "), g.generateID(), other.name, g.generateCondition(""), returning)
	case 6, 7:
		return fmt.Sprintf("UPDATE %s a SET total = (total + 17) %% 97, %s = %s WHERE %s%s",
			target.name, changed.name, g.formatValue(g.generateValue(changed), changed.typeName), g.generateCondition(""), returning)
	case 8:
		g.current.mustBeRouted = true
		return fmt.Sprintf("%s WHERE id = %s%s", g.selectText("UPDATE "+target.name+" a SET total = total - 1", "DELETE FROM "+target.name+" a"),
			g.formatInteger(g.lastID-g.IntN(30)), returning)
	case 9, 10:
		keyIndex := g.IntN(len(keyNames))
		return fmt.Sprintf("UPDATE %s a SET %s = %s WHERE id > 0 AND %s%s", target.name, keyNames[keyIndex],
			g.formatValue(selectOne(g.Rand, g.owners...)[keyIndex], g.keyTypes[keyIndex]), g.formatBothKeys(""), returning)
	case 11:
		return fmt.Sprintf("UPDATE %s a SET total = (SELECT count(*) FROM %s b WHERE %s) WHERE %s%s",
			target.name, other.name, g.generateJoinCondition(), g.generateCondition(""), returning)
	case 12:
		return fmt.Sprintf("DELETE FROM %s a USING %s b WHERE %s AND %s AND b.total %% 5 = 0%s",
			target.name, other.name, g.generateJoinCondition(), g.generateCondition("a."), returning)
	}
	// Also removes the rows whose changed key no owner has.
	return fmt.Sprintf("DELETE FROM %s a WHERE id = %s%s", target.name, g.formatInteger(1+g.IntN(g.lastID+1)), returning)
}

func (g *generator) generateStatement(generateSQL func() string) *statement {
	g.current = &statement{mode: selectOne(g.Rand, modeSimple, modeUnnamed, modePrepared), resultFormats: []int16{int16(g.IntN(2))}}
	g.current.sql = generateSQL()
	return g.current
}

func (g *generator) generateInitialInsert() *statement {
	g.ownerIndex = g.IntN(ownerCount)
	return g.generateStatement(func() string { return g.generateInsert(selectOne(g.Rand, g.tables...), g.generateID()) })
}

// generateUnit returns one statement or one transaction.
func (g *generator) generateUnit() []*statement {
	g.ownerIndex = g.IntN(ownerCount)
	generateAny := func() *statement {
		return g.generateStatement(selectOne(g.Rand, g.generateRead, g.generateWrite, g.generateRead, g.generateWrite, g.generateCrossShardWrite,
			g.generateRelationalStatement, g.generateEvaluatedWrite))
	}
	zone := g.selectText("UTC", "Asia/Tokyo", "America/St_Johns")
	switch choice := g.IntN(40); {
	case choice == 0:
		return []*statement{
			{
				sql: g.selectText("SET TIME ZONE '"+zone+"'", "SELECT set_config('TimeZone', '"+zone+"', false)",
					"SET DateStyle = German", "RESET ALL"),
			},
		}
	case choice > 35:
		return g.generateHintedUnit()
	case choice > 6:
		return []*statement{generateAny()}
	}
	unit := []*statement{
		{
			sql: g.selectText("BEGIN", "BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL SERIALIZABLE",
				"BEGIN READ ONLY"),
		},
	}
	for range 1 + g.IntN(6) {
		switch added := generateAny(); g.IntN(8) {
		case 0:
			unit = append(unit, &statement{sql: "SAVEPOINT s"}, added, &statement{sql: g.selectText("ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s")})
		case 1:
			unit = append(unit, &statement{sql: g.selectText("SET LOCAL", "SET") + " TIME ZONE '" + zone + "'"}, added)
		case 2:
			g.ownerIndex = g.IntN(ownerCount)
			fallthrough
		default:
			unit = append(unit, added)
		}
	}
	return append(unit, &statement{sql: g.selectText("COMMIT", "COMMIT", "COMMIT", "ROLLBACK")})
}
