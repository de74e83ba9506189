package postgrestest

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// dumpCommentPattern matches the comments, the empty lines and the random key of a dump.
var dumpCommentPattern = regexp.MustCompile(`(?m)^(--.*|\\(un)?restrict .*|)\n`)

// DumpSchema returns the SQL of pg_dump --schema-only with options, for the login of config.
func DumpSchema(t testing.TB, config *pgconn.Config, options ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), FindInstallation(t).GetProgramPath("pg_dump"), append(options, "--schema-only")...)
	command.Env = []string{
		"PGHOST=" + config.Host, fmt.Sprint("PGPORT=", config.Port), "PGDATABASE=" + config.Database,
		"PGUSER=" + config.User, "PGPASSWORD=" + config.Password,
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return dumpCommentPattern.ReplaceAllString(string(output), "")
}
