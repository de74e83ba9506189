package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestListOwnerExcesses_DistinguishesEqualNames(t *testing.T) {
	t.Parallel()
	for body, expectsExcess := range map[string]bool{
		"SELECT lower(email) = email":            false,
		"SELECT count(*) > 0 FROM sales.plans":   false,
		"SELECT count(*) > 0 FROM plans":         false,
		`SELECT count(*) > 0 FROM "staff".plans`: true,
		"SELECT count(*) > 0 FROM plans, email":  true,
	} {
		excesses := sqlroute.ListOwnerExcesses(&catalog.Definitions{
			Relations:    []catalog.Relation{{Schema: "sales", Name: "plans"}, {Schema: "staff", Name: "plans"}, {Schema: "staff", Name: "email"}},
			Functions:    []catalog.Function{{Name: "is_valid", Language: "sql", Body: body}},
			ImplicitCode: []catalog.ImplicitCode{{Kind: "constraint", SQL: "is_valid(address)", LimitedOwner: "seller"}},
			OwnerLimits:  map[string]catalog.OwnerLimits{"seller": {ForbiddenNames: []string{`"staff"."plans"`, `"staff"."email"`}}},
		})
		require.Equal(t, expectsExcess, excesses[0] != "", body)
	}
}

func TestListOwnerExcesses_FollowsViewAndColumnGrants(t *testing.T) {
	t.Parallel()
	for body, expectsExcess := range map[string]bool{
		"SELECT count(*) * 2 FROM staff.grades WHERE id = 1":           false,
		"SELECT g.id FROM grades AS g JOIN grades ON grades.id = g.id": false,
		"SELECT * FROM granted":                                        false,
		"SELECT salary FROM grades":                                    true,
		`SELECT U&"s\0061lary" FROM grades`:                            true,
		"SELECT xmin FROM grades":                                      true,
		"SELECT * FROM grades":                                         true,
		"SELECT*,1 FROM grades":                                        true,
		"SELECT g.* FROM grades g":                                     true,
		"SELECT g.to_json FROM grades g":                               true,
		`SELECT to_json("g") FROM grades AS G`:                         true,
		"SELECT grades FROM grades":                                    true,
		"SELECT trim(FROM grades::text) FROM grades":                   true,
		"SELECT ($1 IS DISTINCT FROM grades) FROM grades":              true,
		"SELECT b FROM grades g (a, b)":                                true,
		"SELECT j FROM (grades CROSS JOIN granted) j":                  true,
		"SELECT j FROM (granted CROSS JOIN grades) j":                  true,
		"SELECT j FROM (granted JOIN grades g ON true) AS j":           true,
		"SELECT 1 FROM granted NATURAL JOIN grades":                    true,
		"TABLE grades":                         true,
		"SELECT * FROM granted, secrets":       true,
		"SELECT * FROM invoked":                true,
		"SELECT * FROM over_invoked":           true,
		"SELECT * FROM granted, over_function": true,
		"SELECT * FROM by_role":                true,
	} {
		excesses := sqlroute.ListOwnerExcesses(&catalog.Definitions{
			Relations: []catalog.Relation{
				{Schema: "staff", Name: "grades", Columns: []string{"id", "salary"}, UnreadableColumns: map[string][]string{"seller": {"salary"}}},
				{Schema: "staff", Name: "secrets"},
				{Schema: "staff", Name: "granted", ViewQuery: "SELECT id FROM staff.secrets", IsDefinerView: true},
				{Schema: "staff", Name: "invoked", ViewQuery: "SELECT id FROM staff.secrets"},
				{Schema: "staff", Name: "over_invoked", ViewQuery: "SELECT id FROM staff.invoked", IsDefinerView: true},
				{Schema: "staff", Name: "over_function", ViewQuery: "SELECT get_secret()", IsDefinerView: true},
				{Schema: "staff", Name: "by_role", ViewQuery: "SELECT id FROM staff.secrets WHERE pg_has_role(reader, 'USAGE')", IsDefinerView: true},
			},
			Functions: []catalog.Function{
				{Name: "is_valid", Language: "sql", Body: body}, {Name: "get_secret", Language: "sql", Body: "SELECT id FROM staff.secrets"},
			},
			ImplicitCode: []catalog.ImplicitCode{{Kind: "constraint", SQL: "is_valid(address)", LimitedOwner: "seller"}},
			OwnerLimits:  map[string]catalog.OwnerLimits{"seller": {ForbiddenNames: []string{`"staff"."secrets"`}}},
		})
		require.Equal(t, expectsExcess, excesses[0] != "", body)
	}
}
