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
