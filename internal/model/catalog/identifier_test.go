package catalog_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

func TestParseKey(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string][]string{
		"customer_id":                  {"customer_id"},
		" Tenant_ID ,\taccount_id\r\n": {"tenant_id", "account_id"},
		`(tenant_id, "AccountID")`:     {"tenant_id", "AccountID"},
		`"a,b","say ""hi""",É$1`:       {"a,b", `say "hi"`, "É$1"},
		strings.Repeat("é", 40):        {strings.Repeat("é", 31)},
	} {
		columns, err := catalog.ParseKey(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, columns)
	}
}

func TestParseKey_Errors(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{
		"":          "expected an identifier",
		"a,":        "expected an identifier",
		"1a":        "expected an identifier",
		`""`:        "expected an identifier",
		`"open`:     "expected an identifier",
		"a b":       `expected "," at "b"`,
		"hash(a)":   `expected "," at "(a)"`,
		"a\xff":     "not valid UTF-8",
		`a,"a"`:     "twice",
		"a,b,c,d,e": "has 5 columns",
	} {
		_, err := catalog.ParseKey(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add(`(Tenant_ID, "a""b")`)
	f.Add("é,_$")
	f.Fuzz(func(t *testing.T, text string) {
		columns, err := catalog.ParseKey(text)
		if err != nil {
			return
		}
		quoted := make([]string, len(columns))
		for index, column := range columns {
			quoted[index] = pgx.Identifier{column}.Sanitize()
		}
		reparsed, err := catalog.ParseKey(strings.Join(quoted, ","))
		require.NoError(t, err)
		require.Equal(t, columns, reparsed)
		parts, err := catalog.ParseQualifiedName(strings.Join(quoted, "."))
		require.NoError(t, err)
		require.Equal(t, columns, parts)
	})
}
