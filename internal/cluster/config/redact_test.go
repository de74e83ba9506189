package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

func TestRedactPasswords_RemovesOverlappingMatches(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{
		"postgres://admin@db:5432/app?password=p@ssword": "postgres://admin@db:***",
		"postgres://admin:secret@db/app?password=other":  "postgres://admin:***@db/app?password=***",
		"postgres://admin:mypwd=secret@db/app":           "postgres://admin:***",
		"postgres://admin:@db/app":                       "postgres://admin:***@db/app",
		"password='a b' host=db":                         "password=*** host=db",
		"cannot read the password: EOF":                  "cannot read the password: EOF",
	} {
		require.Equal(t, expected, config.RedactPasswords(text))
	}
}
