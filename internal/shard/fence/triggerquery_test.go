package fence

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

func TestListTriggerQueries(t *testing.T) {
	t.Parallel()
	tables := []catalog.Table{{Schema: "public", Name: "lines", Columns: []catalog.Column{
		{Name: "id", KeyType: keyspace.TypeInteger}, {Name: "tenant_id", KeyType: keyspace.TypeInteger},
		{Name: "parent_id", KeyType: keyspace.TypeInteger}, {Name: "kind", KeyType: keyspace.TypeText},
		{Name: "order", KeyType: keyspace.TypeInteger}, {Name: "is_deleted", BuiltInTypeOID: pgtype.BoolOID},
		{Name: "due_date", BuiltInTypeOID: pgtype.DateOID}, {Name: "status"},
	}}}
	keys := map[string]keyspace.Key{tables[0].FormatName(): {Columns: []keyspace.Column{{Name: "tenant_id"}}}}
	shortener := strings.NewReplacer("pgrekey_other.", "", `pgrekey_row."id" IS NOT NULL AND `, "", "pgrekey_", "", `"`, "")
	for body, expected := range map[string][]string{
		"SELECT count(*) INTO n FROM lines WHERE parent_id = NEW.id;":                  {"new: parent_id = row.id"},
		`DELETE FROM public."lines" AS l WHERE old.ID = l.parent_id AND l.kind = 'a';`: {"old: parent_id = row.id AND kind::text = E'a'"},
		"PERFORM FROM lines l WHERE parent_id = NEW.id AND kind IS NOT NULL AND id <> 1;": {
			"new: parent_id = row.id AND kind IS NOT NULL, inexact [id]",
		},
		"PERFORM FROM lines l WHERE id = NEW.id AND NOT l.is_deleted AND is_deleted = false AND other.kind IS NULL;": {
			"new: id = row.id AND NOT is_deleted AND is_deleted = false, inexact []",
		},
		"PERFORM FROM lines WHERE id = NEW.id AND kind = 'for sale' AND due_date = 'today' AND NEW.id < lines.order;": {
			"new: id = row.id AND kind::text = E'for sale', inexact [due_date order]",
		},
		`PERFORM FROM lines WHERE id = NEW.id AND "order" > 1 AND tenant_id = NEW.tenant_id;`: nil,
		"IF (TG_OP = 'DELETE') THEN PERFORM FROM lines WHERE id = OLD.id; END IF;":            {"old: id = row.id"},
		"IF NEW.kind = 'a' THEN RETURN NEW; END IF; PERFORM FROM lines WHERE id = NEW.id;":    {"new: id = row.id, inexact []"},
		"-- FROM lines WHERE id = NEW.id;\nRETURN NEW;":                                       nil,
		"PERFORM FROM lines WHERE parent_id = NEW.id AND tenant_id = NEW.tenant_id;":          nil,
		"PERFORM FROM lines WHERE parent_id = NEW.id OR kind = 'a';":                          nil,
		"PERFORM FROM lines WHERE kind = NEW.kind AND parent_id = find_parent(NEW.id);":       nil,
		"PERFORM FROM lines WHERE kind = NEW.kind AND parent_id = local_variable;":            nil,
		"PERFORM FROM lines WHERE kind = NEW.id; PERFORM FROM other.lines WHERE id=NEW.id;":   nil,
		"UPDATE lines SET kind = (SELECT max(kind) FROM lines WHERE parent_id = NEW.id) WHERE id = NEW.id;": {
			"new: id = row.id", "new: parent_id = row.id",
		},
		"PERFORM FROM lines WHERE id = NEW.id AND status = 'open' AND status != 'done' AND parent_id = -1;": {
			"new: id = row.id AND status = 'open' AND status <> 'done' AND parent_id = -1",
		},
	} {
		var actual []string
		for _, query := range listTriggerQueries(body, &tables[0], tables, keys) {
			description := query.variable + ": " + shortener.Replace(query.condition)
			if !query.isExact {
				description += fmt.Sprint(", inexact ", query.omittedColumns)
			}
			actual = append(actual, description)
		}
		require.Equal(t, expected, actual, body)
	}
}

func TestListTriggerQueries_LimitsTestedRows(t *testing.T) {
	t.Parallel()
	tables := []catalog.Table{{Schema: "public", Name: "lines", Columns: []catalog.Column{
		{Name: "id", KeyType: keyspace.TypeInteger}, {Name: "total", KeyType: keyspace.TypeInteger},
	}}}
	keys := map[string]keyspace.Key{tables[0].FormatName(): {Columns: []keyspace.Column{{Name: "tenant_id"}}}}
	shortener := strings.NewReplacer("pgrekey_other.", "", `"`, "")
	for _, testCase := range []struct{ body, expected string }{
		{"SELECT total INTO n %s ORDER BY lines.id DESC, total LIMIT 2;", "ORDER BY id DESC, total FETCH FIRST 2 ROWS WITH TIES"},
		{"n := (SELECT total %s ORDER BY id LIMIT 1); INSERT INTO lines VALUES (n);", "ORDER BY id FETCH FIRST 17 ROWS WITH TIES"},
		{"SELECT coalesce(MAX(total), 0) + 1 INTO NEW.total %s;", "AND total IS NOT NULL ORDER BY total DESC LIMIT 1"},
		{"n := (SELECT min(total) %s);", "AND total IS NOT NULL ORDER BY total ASC LIMIT 1"},
		{"IF NOT EXISTS (SELECT 1 %s) THEN", "LIMIT 1"},
		{"IF EXISTS (SELECT 1 %s GROUP BY total HAVING count(*) > 1) THEN", ""},
		{"SELECT max(total), count(*) INTO n, m %s;", ""},
		{"SELECT total INTO n %s AND total > n ORDER BY id LIMIT 1;", ""},
		{"SELECT total INTO n %s ORDER BY id LIMIT 1 OFFSET 1;", ""},
		{"SELECT total INTO n %s ORDER BY id OFFSET 1 LIMIT 1;", ""},
		{"SELECT total INTO n %s ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;", ""},
		{"SELECT total INTO n %s ORDER BY 1 LIMIT 1;", ""},
		{"SELECT total INTO n %s LIMIT 1;", ""},
		{"SELECT total id INTO n %s ORDER BY id LIMIT 1;", ""},
		{"SELECT DISTINCT total INTO n %s ORDER BY total LIMIT 2;", ""},
		{"SELECT sum(total) OVER () INTO n %s ORDER BY id LIMIT 1;", ""},
		{"DELETE FROM public.lines WHERE id = n; SELECT total INTO n %s ORDER BY id LIMIT 1;", ""},
	} {
		queries := listTriggerQueries(fmt.Sprintf(testCase.body, "FROM lines WHERE id = NEW.id"), &tables[0], tables, keys)
		require.Len(t, queries, 1, testCase.body)
		require.Equal(t, testCase.expected, shortener.Replace(queries[0].limitClause), testCase.body)
	}
}
