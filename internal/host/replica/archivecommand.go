package replica

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// These files are in the data directory. Base backups and pg_rewind omit files with their prefix.
const (
	archiveErrorFileName    = "pgsql_tmp.archive_stderr"
	duplicateScriptFileName = "pgsql_tmp.archive_duplicate.sh"
)

// archiveOverridePattern captures a setting of postgresql.auto.conf on which a complete archive depends.
var archiveOverridePattern = regexp.MustCompile(`(?mi)^\s*(archive_mode|archive_command|archive_library)\b`)

// formatArchiveCommand returns the archive_command of shard for the operator's command.
//
// The archive may already have a file whose .ready file is not empty, and `test ! -f` refuses that with status 1 and no message.
// Only that failure is ignored, once formatDuplicateScript has confirmed it. Ignoring any other would leave a gap in the archive.
func formatArchiveCommand(shard, command string) string {
	return fmt.Sprintf("export PGREKEY_SHARD=%[1]s; test -s %[2]s%%f.ready && exec 3>&2 2>%[3]s && "+
		"trap 'test $? = 1 && test ! -s %[3]s && sh %[4]s %%p %%f && exit 0; cat %[3]s >&3' EXIT; %[5]s",
		shard, archiveStatusPrefix, archiveErrorFileName, duplicateScriptFileName, command)
}

// formatDuplicateScript returns a script that succeeds if the archive has the file called $2 at path $1, which command has refused silently.
// An outage can be as silent as a duplicate. So command must store the same content under a new name, and then still refuse the file.
func formatDuplicateScript(command string) string {
	template := strings.NewReplacer("%%", "%", "%p", "@PATH@", "%f", "@NAME@", "'", `'\''`).Replace(command)
	return `archive_file() { (eval "$(printf '%s' '` + template + `' | sed "s|@PATH@|$1|g; s|@NAME@|$2|g")"); }
archive_file "$1" "$2.$(date +%s)$$.probe" || exit 1
message=$(archive_file "$1" "$2" 2>&1 >/dev/null) || { test $? = 1 && test -z "$message"; }
`
}

// listOverrides returns the archive settings that ALTER SYSTEM has set.
func (a *walArchive) listOverrides() (names []string) {
	content, _ := os.ReadFile(a.instance.GetDataPath("postgresql.auto.conf")) // A missing file sets nothing.
	for _, match := range archiveOverridePattern.FindAllSubmatch(content, -1) {
		names = append(names, string(match[1]))
	}
	return names
}

// resolveOverrides resets the results of listOverrides if the cluster's configuration has an archive, and otherwise adopts them.
func (a *walArchive) resolveOverrides(ctx context.Context, conn *pgx.Conn) (err error) {
	var statements []string
	if a.isConfigured {
		for _, name := range a.listOverrides() {
			statements = append(statements, "ALTER SYSTEM RESET "+name)
		}
	} else if statements, err = a.adoptOverrides(ctx, conn); err != nil {
		return err
	}
	if len(statements) == 0 {
		return nil
	}
	for _, statement := range append(statements, "SELECT pg_reload_conf()") {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("replace the archive settings of ALTER SYSTEM: %w", err)
		}
	}
	return nil
}

// adoptOverrides makes the running instance's archive that of a, and returns the statements that give it the agent's settings.
func (a *walArchive) adoptOverrides(ctx context.Context, conn *pgx.Conn) (statements []string, err error) {
	var setting string
	err = conn.QueryRow(ctx, "SELECT current_setting('archive_mode') <> 'off', current_setting('archive_command')").Scan(&a.isEnabled, &setting)
	if err != nil || !a.isEnabled {
		return nil, err
	}
	command := strings.TrimPrefix(setting, formatArchiveCommand(a.shard, ""))
	if a.command.Store(command); command != "" && command == setting {
		statements = []string{
			"ALTER SYSTEM SET wal_recycle = off", // See orphaned.go.
			"ALTER SYSTEM SET archive_command = " + sqltext.QuoteLiteral(formatArchiveCommand(a.shard, command)),
		}
	}
	return statements, nil
}
