package sqltext_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

func FuzzIdentifier_Sanitize(f *testing.F) {
	f.Add("public", "invoices")
	f.Add("", "a\"\x00\".\xff")
	f.Fuzz(func(t *testing.T, schema, name string) {
		require.Equal(t, pgx.Identifier{schema, name}.Sanitize(), sqltext.Identifier{schema, name}.Sanitize())
	})
}
