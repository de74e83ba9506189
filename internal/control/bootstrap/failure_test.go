package bootstrap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScript_FailureOmitsPasswords(t *testing.T) {
	t.Parallel()
	const output = "psql:<stdin>:2: ERROR:  syntax error at or near \"SECRET\"\nLINE 1: ...ECRET;\n        ^\n"
	require.Equal(t, "line 2: ERROR:  syntax error", (&Script{SQL: "CREATE ROLE web PASSWORD SECRET;"}).formatFailure(output))
	require.Contains(t, (&Script{SQL: "CREATE TABLE users (password text) SECRET;"}).formatFailure(output), "LINE 1")
}
