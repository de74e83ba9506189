package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/fileutil"
)

// The entries of Instance.Directory.
const (
	DataDirectoryName = "data"
	LogFileName       = "postgres.log"
	// passwordFileName is outside the data directory, so that a backup of a standby cannot connect under that standby's name.
	passwordFileName = "pgpass"
)

// StandbySignalName is the file in a data directory that makes the server start as a standby.
const StandbySignalName = "standby.signal"

// Instance is one PostgreSQL server on this machine. Its state is entirely in
// its files and processes, so any process can control an instance that another started.
type Instance struct {
	Installation *Installation
	Credentials  *auth.Credentials
	// Directory is an absolute path, which identifies the instance. It contains the data directory and the log.
	Directory string
	// Address is the host:port to listen on.
	Address string
	// DirectLogins and ListCopiedRoles, which may be nil, are the inputs of pg_hba.conf.
	DirectLogins    []auth.DirectLogin
	ListCopiedRoles func() []auth.Role
}

// GetDataPath returns the path of a file in the data directory.
func (i *Instance) GetDataPath(elements ...string) string {
	return filepath.Join(i.Directory, DataDirectoryName, filepath.Join(elements...))
}

// HasData reports whether the data directory exists and has been initialized.
func (i *Instance) HasData() bool {
	return fileutil.IsPresent(i.GetDataPath("PG_VERSION")) && fileutil.IsPresent(i.GetDataPath("global", "pg_control"))
}

// IsStandby reports whether the instance starts as a standby and has not been promoted since.
func (i *Instance) IsStandby() bool { return fileutil.IsPresent(i.GetDataPath(StandbySignalName)) }

// CreateDirectory creates Directory, if necessary, for the OS user that runs PostgreSQL.
func (i *Instance) CreateDirectory() error {
	if err := os.MkdirAll(filepath.Dir(i.Directory), 0o755); err != nil { //nolint:gosec // The OS user must be able to enter it.
		return err
	}
	if err := os.MkdirAll(i.Directory, 0o700); err != nil {
		return err
	}
	return SetOwner(i.Directory)
}

// Command is a PostgreSQL program that runs as the owner of an instance's files.
type Command struct {
	*exec.Cmd
	// Directory is the path at which the program finds Instance.Directory.
	Directory string
	// directoryFile is nil unless Directory names an inherited file descriptor.
	directoryFile *os.File
}

// CreateCommand returns a command without arguments, which is killed if this process exits.
//
// If an ancestor of Directory is private to root, the program inherits a descriptor
// of Directory and reaches it through /proc. That gives it access to this one
// directory, and the permissions of the ancestors need not change.
func (i *Instance) CreateCommand(ctx context.Context, program string) (*Command, error) {
	owner, err := findOSUser()
	if err != nil {
		return nil, err
	}
	if err := owner.checkSearchPermission(i.Installation.BinDirectory); err != nil {
		return nil, fmt.Errorf("%w; install PostgreSQL in a public directory and set %s", err, BinDirectoryVariable)
	}
	command := &Command{Cmd: exec.CommandContext(ctx, i.Installation.GetProgramPath(program)), Directory: i.Directory}
	command.Dir, command.Env = "/", buildEnvironment()
	command.SysProcAttr = &syscall.SysProcAttr{Credential: owner.buildCredential(), Setsid: true, Pdeathsig: syscall.SIGKILL}
	// The negative pid includes the helper processes of initdb and pg_basebackup.
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if owner.checkSearchPermission(i.Directory) != nil {
		if command.directoryFile, err = os.Open(i.Directory); err != nil {
			return nil, err
		}
		command.Directory = passFile(command.Cmd, command.directoryFile)
	}
	return command, nil
}

// Execute runs the command with arguments. Its error includes the command's output.
func (c *Command) Execute(arguments ...string) error {
	defer c.closeDirectory()
	c.Args = append(c.Args, arguments...)
	if output, err := c.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", filepath.Base(c.Path), err, bytes.TrimSpace(output))
	}
	return nil
}

// RunWithArguments is Execute for a command whose output the caller has redirected.
func (c *Command) RunWithArguments(arguments ...string) error {
	defer c.closeDirectory()
	c.Args = append(c.Args, arguments...)
	return c.Run()
}

func (c *Command) closeDirectory() {
	if c.directoryFile != nil {
		_ = c.directoryFile.Close() // It was opened read-only.
	}
}

// Initialize creates the data directory, with the administrator, the application role
// and database, and then runs statements in MaintenanceDatabase. It does not sync the files.
func (i *Instance) Initialize(ctx context.Context, database string, statements ...string) error {
	if err := i.RunInitdb(ctx); err != nil {
		return err
	}
	return i.CreateRolesAndDatabase(ctx, database, statements...)
}

// RunInitdb is the first step of Initialize. Of the credentials, its result depends only on the administrator's name.
func (i *Instance) RunInitdb(ctx context.Context) error {
	if err := i.CreateDirectory(); err != nil {
		return err
	}
	initdb, err := i.CreateCommand(ctx, "initdb")
	if err != nil {
		return err
	}
	return initdb.Execute("--pgdata", filepath.Join(initdb.Directory, DataDirectoryName), "--username", i.Credentials.AdministratorUser,
		"--auth=reject", "--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8", "--data-checksums", "--no-sync", "--no-instructions",
		"--wal-segsize=4")
}

// CreateRolesAndDatabase is the second step of Initialize.
func (i *Instance) CreateRolesAndDatabase(ctx context.Context, database string, statements ...string) error {
	roleStatements, err := formatRoleStatements(i.Credentials)
	if err != nil {
		return err
	}
	if database != "postgres" {
		// Renaming the default database saves the 7 MB of another copy of the catalogs.
		statements = append([]string{"ALTER DATABASE postgres RENAME TO " + pgx.Identifier{database}.Sanitize()}, statements...)
	}
	server, err := i.CreateCommand(ctx, "postgres")
	if err != nil {
		return err
	}
	server.Stdin = strings.NewReader(strings.Join(append(roleStatements, statements...), "\n") + "\n")
	return server.Execute("--single", "-F", "-D", filepath.Join(server.Directory, DataDirectoryName),
		"-c", "exit_on_error=on", "-c", "log_min_error_statement=panic", MaintenanceDatabase)
}

// WriteConfiguration replaces the configuration and the TLS files. The files are
// not synced, because every start of the instance is preceded by this call.
func (i *Instance) WriteConfiguration(settings map[string]string) error {
	host, port := splitAddress(i.Address)
	settings = maps.Clone(settings)
	maps.Copy(settings, map[string]string{
		"listen_addresses": host, "port": strconv.Itoa(int(port)), "unix_socket_directories": formatSocketDirectory(host), "ssl": "on",
		"ssl_ca_file": "client_ca.crt",
	})
	escapePassword := strings.NewReplacer(`\`, `\\`, `:`, `\:`).Replace
	passwords := "*:*:*:*:" + escapePassword(i.Credentials.AdministratorPassword) + "\n"
	if connection, isSet := settings["primary_conninfo"]; isSet && connection == "" {
		passwords = "" // No WAL receiver can connect from now on, even before the server has reloaded the setting.
	}
	return errors.Join(
		i.WriteDataFile("server.crt", i.Credentials.Certificate),
		i.WriteDataFile("server.key", i.Credentials.Key),
		i.WriteDataFile("ca.crt", i.Credentials.CACertificate),
		i.WriteDataFile("client_ca.crt", i.Credentials.FormatClientAuthorities()),
		i.writeFile(passwordFileName, passwords),
		os.RemoveAll(i.GetDataPath(passwordFileName)), // Release 0.1 wrote it there.
		i.WriteDataFile("pg_hba.conf", i.formatAuthenticationRules()),
		i.WriteDataFile("postgresql.conf", formatConfiguration(settings)))
}

func formatConfiguration(settings map[string]string) string {
	var content strings.Builder
	content.WriteString("# pgrekey overwrites this file.\n")
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		content.WriteString(name + " = " + quoteString(settings[name]) + "\n")
	}
	return content.String()
}

// WriteDataFile atomically replaces the file at the relative path name in the data directory, unless it already has content.
func (i *Instance) WriteDataFile(name, content string) error {
	return i.writeFile(filepath.Join(DataDirectoryName, name), content)
}

// writeFile is WriteDataFile for a path that is relative to Directory.
func (i *Instance) writeFile(path, content string) error {
	// The root keeps a symbolic link that the OS user created from redirecting the write.
	root, err := os.OpenRoot(i.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	if existing, err := root.ReadFile(path); err == nil && string(existing) == content {
		return nil
	}
	const temporaryName = "file.tmp"
	if err := root.WriteFile(temporaryName, []byte(content), 0o600); err != nil {
		return err
	}
	if err := SetOwner(filepath.Join(i.Directory, temporaryName)); err != nil {
		return err
	}
	return root.Rename(temporaryName, path)
}

// FormatPrimaryConnection returns the primary_conninfo for the primary at address. It
// refers to the files of WriteConfiguration, because PostgreSQL logs the setting.
func (i *Instance) FormatPrimaryConnection(address, database, applicationName string) string {
	host, port := splitAddress(address)
	escape := strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace
	return fmt.Sprintf("host='%s' port=%d user='%s' dbname='%s' application_name='%s' passfile=%s "+
		"sslmode=verify-ca sslrootcert=ca.crt sslcert=/nonexistent gssencmode=disable",
		escape(host), port, escape(i.Credentials.AdministratorUser), escape(database), escape(applicationName), i.getPasswordFilePath())
}
