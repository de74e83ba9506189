package postgres

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
)

// databaseNamePattern captures the value of a column datname in the output of postgres --single.
var databaseNamePattern = regexp.MustCompile(`datname = "(.*)"\t\(typeid`)

// ReadDatabaseName returns the database that Initialize has created. The instance must be a stopped primary.
func (i *Instance) ReadDatabaseName(ctx context.Context) (string, error) {
	server, err := i.CreateCommand(ctx, "postgres")
	if err != nil {
		return "", err
	}
	defer server.closeDirectory()
	server.Stdin = strings.NewReader("SELECT datname FROM pg_database WHERE oid = 5\n") // initdb gives this OID to the default database.
	server.Args = append(server.Args, "--single", "-D", filepath.Join(server.Directory, DataDirectoryName),
		"-c", "shared_buffers=16MB", "-c", "exit_on_error=on", MaintenanceDatabase)
	output, err := server.CombinedOutput()
	match := databaseNamePattern.FindSubmatch(output)
	if err != nil || match == nil {
		return "", fmt.Errorf("postgres --single (%s) did not name the database of %s: %s", server.ProcessState, i.GetDataPath(), output)
	}
	return string(match[1]), nil
}
