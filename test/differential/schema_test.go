package differential_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	tableCount = 3
	// ownerCount is the number of combinations of key values. Few enough that statements meet each other's rows.
	ownerCount = 60
	nullText   = "NULL"
)

var keyNames = []string{"customer_id", "tenant_id", "account_id"}

// column has the text of the values that statements use.
type column struct {
	name, typeName string
	values         []string
}

// valueColumns avoids values that are equal but print differently, where PostgreSQL may return either.
var valueColumns = []column{
	{"price", "numeric(12, 3)", []string{"0", "-1.5", "10000", "0.001", "NaN", "123456.789"}},
	{"ratio", "float8", []string{"0", "1.5", "-2.25", "Infinity", "NaN", "1024"}},
	{"is_paid", "boolean", []string{"t", "f"}},
	{"due", "date", []string{"1999-12-31", "2000-01-01", "infinity", "0044-03-15 BC"}},
	{"created", "timestamptz", []string{"2000-01-01 00:00Z", "1969-07-20 20:17:40.5-05", "-infinity", "2030-06-01 12:00"}},
	{"term", "interval", []string{"1 day", "-3 hours", "2 months", "45 days 1 second"}},
	{"note", "text", []string{"", "a", "A", "a ", "é", "😀", "it's", `back\slash`, "tab\tand\nline", "a,\"b\"", strings.Repeat("long ", 900)}},
	{"title", `text COLLATE "und-x-icu"`, []string{"", "a", "A", "b", "B", "é", "z", "a b", "ab", "_c"}},
	{"code", "char(4)", []string{"a", "a b", "zz"}},
	{"digest", "bytea", []string{`\x`, `\x00`, `\x00ff`, `\xff`}},
	{"priority", "priority", []string{"urgent", "high", "low"}},
	{"quantity", "quantity", []string{"-7", "0", "12"}},
	{"details", "jsonb", []string{`{"a": 1}`, `[]`, `null`}},
	{"tags", "integer[]", []string{"{}", "{1,NULL}", "{{1},{2}}"}},
}

// table also has the columns id, total and currency, and those of both keys.
type table struct {
	name    string
	columns []column
	// uniqueColumns is the primary key, or empty.
	uniqueColumns string
}

// schema is sharded by customer_id, and moves to (tenant_id, account_id).
type schema struct {
	sql      string
	keyTypes []string
	tables   []table
	// owners has the values of keyNames that rows have.
	owners [][]string
}

func selectOne[Item any](random *rand.Rand, choices ...Item) Item {
	return choices[random.IntN(len(choices))]
}

func formatKeyValue(typeName string, number int) string {
	switch typeName {
	case "uuid":
		return fmt.Sprintf("%08x-0000-4000-8000-00000000abcd", number)
	case "text", "varchar(20)":
		return fmt.Sprintf("%s%d", []string{"", "é", "k'", "K "}[number%4], number)
	case "char(6)":
		return fmt.Sprintf("c%d%s", number, strings.Repeat(" ", number%2))
	case "numeric(8, 2)":
		return fmt.Sprintf("%d%s", number-2, []string{"", ".5", ".00"}[number%3])
	case "date":
		return fmt.Sprintf("%d-02-28", 1995+number)
	case "timestamptz":
		return fmt.Sprintf("2000-01-01 %02d:30:00.25-03:30", number)
	case "bytea":
		return fmt.Sprintf(`\x%04x`, number)
	case "bigint":
		return fmt.Sprint((number - 2) * 3_000_000_019)
	}
	return fmt.Sprint(number - 2)
}

func generateSchema(random *rand.Rand) *schema {
	s := &schema{sql: `CREATE TYPE priority AS ENUM ('urgent', 'high', 'low');
		CREATE DOMAIN quantity AS integer CHECK (VALUE < 100);
		CREATE TABLE currencies (code text PRIMARY KEY, rate integer NOT NULL);
		INSERT INTO currencies VALUES ('EUR', 1), ('USD', 2), ('JPY', 3);
		CREATE FUNCTION get_rate(text) RETURNS integer STABLE RETURN (SELECT rate FROM currencies WHERE code = $1);`}
	hasNullKeys := random.IntN(2) == 0
	for range keyNames {
		s.keyTypes = append(s.keyTypes, selectOne(random, "bigint", "integer", "smallint", "text", "varchar(20)", "uuid",
			"char(6)", "numeric(8, 2)", "date", "timestamptz", "bytea"))
	}
	for len(s.owners) < ownerCount {
		owner := make([]string, len(keyNames))
		for index, valueCount := range []int{12, 9, 5} {
			if owner[index] = formatKeyValue(s.keyTypes[index], random.IntN(valueCount)); hasNullKeys && random.IntN(15) == 0 {
				owner[index] = nullText
			}
		}
		s.owners = append(s.owners, owner)
	}
	for index := range tableCount {
		s.addTable(random, fmt.Sprintf(selectOne(random, "table_%d", `"Table %d"`), index), hasNullKeys)
	}
	s.sql += fmt.Sprintf(
		`CREATE VIEW positive_rows AS SELECT id, total, currency, customer_id, tenant_id, account_id FROM %s WHERE total > 0;`, s.tables[0].name)
	return s
}

func (s *schema) addTable(random *rand.Rand, name string, hasNullKeys bool) {
	added := table{name: name, uniqueColumns: "id"}
	definitions := []string{"id bigint NOT NULL", "total bigint CHECK (total <> 13)", "currency text DEFAULT 'EUR' REFERENCES currencies"}
	for index, keyName := range keyNames {
		defaultSQL := strings.ReplaceAll("'"+strings.ReplaceAll(s.owners[0][index], "'", "''")+"'", "'NULL'", nullText)
		definitions = append(definitions, keyName+" "+s.keyTypes[index]+" DEFAULT "+defaultSQL)
	}
	for _, index := range random.Perm(len(valueColumns))[:3+random.IntN(4)] {
		added.columns = append(added.columns, valueColumns[index])
		definitions = append(definitions, valueColumns[index].name+" "+valueColumns[index].typeName)
	}
	if random.IntN(2) == 0 {
		definitions = append(definitions, "doubled bigint GENERATED ALWAYS AS (total * 2) STORED")
	}
	definitions = append(definitions, "dropped text")
	random.Shuffle(len(definitions), func(first, second int) {
		definitions[first], definitions[second] = definitions[second], definitions[first]
	})
	switch choice := random.IntN(5); {
	case choice == 0:
		added.uniqueColumns = ""
	case choice > 2 && !hasNullKeys:
		added.uniqueColumns = strings.Join(slices.Concat(keyNames, []string{"id"}), ", ")
	}
	if added.uniqueColumns != "" {
		definitions = append(definitions, "PRIMARY KEY ("+added.uniqueColumns+")")
	}
	s.sql += fmt.Sprintf("CREATE TABLE %s (%s)", name, strings.Join(definitions, ", "))
	if random.IntN(4) == 0 {
		s.sql += fmt.Sprintf(` PARTITION BY RANGE (id); CREATE TABLE early_%d PARTITION OF %s FOR VALUES FROM (0) TO (%d);
			CREATE TABLE other_%[1]d PARTITION OF %[2]s DEFAULT`, len(s.tables), name, initialRowCount)
	}
	s.sql += fmt.Sprintf("; ALTER TABLE %s DROP dropped; CREATE INDEX ON %[1]s (%s);\n", name, selectOne(random, keyNames...))
	s.tables = append(s.tables, added)
}
