package router

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// Any value of the startup parameter "options" is parsed or refused, and any setting can be escaped in it.
func FuzzParseOptions(f *testing.F) {
	f.Add(`-c work_mem=6MB --search-path=a,\ public`)
	specialPattern := regexp.MustCompile(`[\s\\]`)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parseOptions(text); err != nil {
			require.Equal(t, codeSyntaxError, pgwire.GetCode(err))
		}
		values, err := parseOptions("-c a.b=" + specialPattern.ReplaceAllString(text, `\$0`))
		require.NoError(t, err)
		require.Equal(t, map[string]string{"a.b": text}, values)
	})
}
