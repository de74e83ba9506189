package sqlroute_test

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestComputeFingerprint_OmitsValuesAndComments(t *testing.T) {
	t.Parallel()
	for expected, statements := range map[string][]string{
		`SELECT "a b" FROM t WHERE id IN (?) AND name = ?`: {
			`SELECT "a b" FROM t WHERE id IN (1) AND name = 'it''s'`,
			"SELECT \"a b\"\r\n FROM t /* secret */ WHERE id IN ( $1 ,$2, 3.5 ) AND name = $x$secret$x$ -- secret",
			`SELECT "a b" FROM t WHERE id IN (1,2) AND name = E'a\'secret'`,
		},
		"INSERT INTO t VALUES (?)": {"INSERT INTO t VALUES (1, 'a')", "INSERT INTO t VALUES ($1, $2), ($3, $4),($5, $6)"},
	} {
		for _, sql := range statements {
			require.Equal(t, sqlroute.Fingerprint{Hash: sqlroute.ComputeFingerprint(statements[0]).Hash, Text: expected},
				sqlroute.ComputeFingerprint(sql))
		}
	}
	prefix := "SELECT " + strings.Repeat("a, ", 1000)
	require.NotEqual(t, sqlroute.ComputeFingerprint(prefix+"b").Hash, sqlroute.ComputeFingerprint(prefix+"c").Hash)
}

func FuzzComputeFingerprint(f *testing.F) {
	for _, sql := range []string{"SELECT 'a', $$b$$ /* c */", "\"\x1b[0m\" '", "(?), (?)"} {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		text := sqlroute.ComputeFingerprint(sql).Text
		require.True(t, utf8.ValidString(text))
		require.False(t, strings.ContainsFunc(text, unicode.IsControl))
	})
}
