package schemacopy

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// A driver takes a column's number from a result of one shard, and looks it up in its cache or in the catalog of another.
// pg_dump omits dropped columns, which would renumber the later ones. So a target creates and drops them too.

// columnSlotsQuery omits the tables whose CREATE TABLE does not list their columns.
const columnSlotsQuery = `SELECT nspname || '.' || relname,
		array_agg(CASE WHEN attisdropped THEN '' ELSE attname::text END ORDER BY attnum)
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace JOIN pg_attribute ON attrelid = pg_class.oid AND attnum > 0
	WHERE relkind IN ('r', 'p') AND reloftype = 0 AND (relispartition OR pg_class.oid NOT IN (SELECT inhrelid FROM pg_inherits))
	GROUP BY nspname, relname HAVING bool_or(attisdropped)`

type columnSlots struct {
	// Table is the qualified name without quotes. Names has one element for each number, which is empty for a dropped column.
	Table string
	Names []string
}

func (s *Schema) addDroppedColumns(ctx context.Context, conn *pgx.Conn) error {
	tables, err := introspect.QueryCatalog(ctx, conn, columnSlotsQuery, pgx.RowToStructByPos[columnSlots])
	if err != nil {
		return err
	}
	namesByTable := map[string][]string{}
	for _, table := range tables {
		namesByTable[strings.ReplaceAll(table.Table, `"`, "")] = table.Names
	}
	for entryIndex, entry := range s.preData {
		for start, line := range entry.Lines {
			table, isTable := strings.CutPrefix(strings.Replace(line, "CREATE UNLOGGED ", "CREATE ", 1), "CREATE TABLE ")
			table = strings.TrimSuffix(table, " (")
			if names := namesByTable[strings.ReplaceAll(table, `"`, "")]; entry.Type == "TABLE" && isTable && names != nil {
				s.preData[entryIndex].Lines = slices.Concat(entry.Lines[:start+1], insertDroppedColumns(table, names, entry.Lines[start+1:]))
				break
			}
		}
	}
	return nil
}

// insertDroppedColumns returns lines, which follow the first line of the CREATE TABLE of table, with the dropped columns of names.
// If the table has changed since the dump, it returns them unchanged.
func insertDroppedColumns(table string, names, lines []string) []string {
	end := slices.IndexFunc(lines, func(line string) bool { return strings.HasSuffix(line, ";") }) + 1
	var result, pending, removals []string
	rest := lines[:end]
	for index, name := range names {
		if name == "" {
			placeholder := fmt.Sprint("pgrekey_dropped_", index+1)
			pending = append(pending, placeholder+" boolean")
			removals = append(removals, "ALTER TABLE "+table+" DROP COLUMN "+placeholder+";")
			continue
		}
		lineIndex := slices.IndexFunc(rest, func(line string) bool { return definesColumn(line, name) })
		if lineIndex < 0 {
			return lines
		}
		result = append(result, rest[:lineIndex]...)
		for _, definition := range pending {
			result = append(result, "    "+definition+",")
		}
		result, rest, pending = append(result, rest[lineIndex]), rest[lineIndex+1:], nil
	}
	result = append(result, rest...)
	for _, definition := range pending {
		result = append(result, "ALTER TABLE "+table+" ADD COLUMN "+definition+";")
	}
	return slices.Concat(result, removals, lines[end:])
}

// definesColumn distinguishes a name from a keyword that starts a line of an expression, which is in upper case.
func definesColumn(line, name string) bool {
	return strings.HasPrefix(line, `    "`+strings.ReplaceAll(name, `"`, `""`)+`" `) ||
		name == strings.ToLower(name) && strings.HasPrefix(line, "    "+name+" ")
}
