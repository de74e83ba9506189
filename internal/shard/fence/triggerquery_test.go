package fence

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

func TestListTriggerQueries(t *testing.T) {
	t.Parallel()
	tables := []catalog.Table{{Schema: "public", Name: "lines", Columns: []catalog.Column{
		{Name: "id", KeyType: keyspace.TypeInteger}, {Name: "tenant_id", KeyType: keyspace.TypeInteger},
		{Name: "parent_id", KeyType: keyspace.TypeInteger}, {Name: "kind", KeyType: keyspace.TypeText},
	}}}
	keys := map[string]keyspace.Key{tables[0].FormatName(): {Columns: []keyspace.Column{{Name: "tenant_id"}}}}
	shortener := strings.NewReplacer("pgrekey_other.", "", `pgrekey_row."id" IS NOT NULL AND `, "", "pgrekey_", "", `"`, "")
	for body, expected := range map[string][]string{
		"SELECT count(*) INTO n FROM lines WHERE parent_id = NEW.id;":                       {"new: parent_id = row.id"},
		`DELETE FROM public."lines" AS l WHERE old.ID = l.parent_id AND l.kind = 'a';`:      {"old: parent_id = row.id AND kind::text = E'a'"},
		"PERFORM FROM lines l WHERE parent_id = NEW.id AND kind IS NOT NULL AND id <> 1;":   {"new: parent_id = row.id"},
		"-- FROM lines WHERE id = NEW.id;\nRETURN NEW;":                                     nil,
		"PERFORM FROM lines WHERE parent_id = NEW.id AND tenant_id = NEW.tenant_id;":        nil,
		"PERFORM FROM lines WHERE parent_id = NEW.id OR kind = 'a';":                        nil,
		"PERFORM FROM lines WHERE kind = NEW.kind AND parent_id = find_parent(NEW.id);":     nil,
		"PERFORM FROM lines WHERE kind = NEW.kind AND parent_id = local_variable;":          nil,
		"PERFORM FROM lines WHERE kind = NEW.id; PERFORM FROM other.lines WHERE id=NEW.id;": nil,
		"UPDATE lines SET kind = (SELECT max(kind) FROM lines WHERE parent_id = NEW.id) WHERE id = NEW.id;": {
			"new: id = row.id", "new: parent_id = row.id",
		},
	} {
		var actual []string
		for _, query := range listTriggerQueries(body, &tables[0], tables, keys) {
			actual = append(actual, query.variable+": "+shortener.Replace(query.condition))
		}
		require.Equal(t, expected, actual, body)
	}
}
