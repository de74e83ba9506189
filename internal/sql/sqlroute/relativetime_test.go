package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestHasRelativeTimeConstant_ReadsOnlyConstants(t *testing.T) {
	t.Parallel()
	for _, constant := range []string{
		"'now'", "'NOW ()'", "'[now(),infinity)'", "$$today$$", "'10:00 yesterday'", `E'\x6eow'`, `U&'\006eow'`, "'n'\n'ow'",
	} {
		assert.True(t, sqlroute.HasRelativeTimeConstant("UPDATE tokens SET used_at = "+constant), constant)
	}
	for _, value := range []string{"now(), state = 'unknown'", "today /* 'now' */", "now() - interval '1 day'"} {
		assert.False(t, sqlroute.HasRelativeTimeConstant("UPDATE tokens SET used_at = "+value), value)
	}
}
