package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

func TestParseTableKeys(t *testing.T) {
	t.Parallel()
	keys, err := catalog.ParseTableKeys([]string{`s."a=b" = ID, "x=y"`, "settings="})
	require.NoError(t, err)
	require.Equal(t, []catalog.TableKey{{Table: `s."a=b" `, Columns: []string{"id", "x=y"}}, {Table: "settings"}}, keys)
	for _, text := range []string{"", "tenants", "=id", "tenants=id,id", `"tenants=id`} {
		_, err := catalog.ParseTableKeys([]string{text})
		require.Error(t, err, text)
	}
}

func FuzzParseTableKeys(f *testing.F) {
	f.Add(`s."a=b"=id,"x"`)
	f.Fuzz(func(t *testing.T, text string) {
		if keys, err := catalog.ParseTableKeys([]string{text}); err == nil && keys[0].Columns != nil {
			require.NoError(t, catalog.ValidateKey(keys[0].Columns))
		}
	})
}
