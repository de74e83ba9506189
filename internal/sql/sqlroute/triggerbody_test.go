package sqlroute

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// FuzzFindIndivisibleTriggers checks that no later text hides a write that happens once for each statement.
func FuzzFindIndivisibleTriggers(f *testing.F) {
	f.Add(`FOR r IN TABLE changed LOOP SELECT 1 INTO STRICT a, "B"; CASE WHEN a THEN b := 1; ELSE EXIT; END CASE; END LOOP`)
	f.Add("IF a AND EXISTS (SELECT DISTINCT ON (1) a FROM changed) THEN RAISE; END IF; PERFORM FROM changed JOIN a USING (b)")
	tables := []catalog.Table{{Schema: "public", Name: "a"}}
	f.Fuzz(func(t *testing.T, body string) {
		if checkText(body) != nil {
			return
		}
		for _, prefix := range []string{"", "DELETE FROM a;"} {
			indexed := newSchema(tables, &catalog.Definitions{
				Functions: []catalog.Function{{Name: "f", Language: "plpgsql", Body: prefix + body, ResolvesNamesLate: true}},
				ImplicitCode: []catalog.ImplicitCode{
					{Kind: "trigger", Table: tables[0].FormatName(), SQL: "f()", TransitionTables: []string{"changed"}},
				},
			})
			require.True(t, prefix == "" || len(indexed.indivisibleTriggers) == 1)
		}
	})
}
