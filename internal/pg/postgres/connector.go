package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/base/tcputil"
)

// MaintenanceDatabase exists on every server.
const MaintenanceDatabase = "template1"

// RoutedSetting is "on" in the sessions of routers and of the administrator. The fence counts or refuses the writes of all others.
const RoutedSetting = "pgrekey.is_routed"

const connectTimeout = 10 * time.Second

// sessionSettings make administrator sessions independent of the server's, the role's and the database's settings.
var sessionSettings = map[string]string{
	RoutedSetting:                         "on",
	DenialSetting:                         "",
	"statement_timeout":                   "0",
	"lock_timeout":                        "0",
	"idle_in_transaction_session_timeout": "0",
	"idle_session_timeout":                "0",
	"client_encoding":                     "UTF8",
	"client_min_messages":                 "warning",
	"search_path":                         "pg_catalog",
	"standard_conforming_strings":         "on",
	"synchronous_commit":                  "on",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"lc_monetary":                         "C", // pg_dump does not choose the format of a money constant.
}

// valueSettings make the text of a value or a definition the same on every shard. Client
// programs do not get them, because a schema file expects the server's own settings.
var valueSettings = map[string]string{
	"TimeZone": "UTC", "DateStyle": "ISO, MDY", "IntervalStyle": "postgres", "extra_float_digits": "3", "bytea_output": "hex",
	"lc_monetary": "C", "xmloption": "content", "quote_all_identifiers": "off", "array_nulls": "on", "transform_null_equals": "off",
}

// FormatValueSettings returns the statements that give a transaction of another role the valueSettings.
func FormatValueSettings() string {
	var statements strings.Builder
	for name, value := range valueSettings {
		fmt.Fprintf(&statements, "SET LOCAL %s = %s;", name, sqltext.QuoteLiteral(value))
	}
	return statements.String()
}

// Connector opens administrator connections: to managed servers over TLS, verified
// against the cluster's CA, or to attached servers as their login specifies.
type Connector struct {
	credentials *auth.Credentials
	template    *pgx.ConnConfig
	// login is nil for managed servers.
	login *auth.Login
	// validateServer may be nil.
	validateServer pgconn.ValidateConnectFunc
}

// NewConnector returns a connector for the servers of the cluster that credentials belongs to.
func NewConnector(credentials *auth.Credentials) (*Connector, error) {
	template, err := pgx.ParseConfig("host=localhost port=5432 sslmode=disable sslrootcert='' sslcert='' sslkey='' " +
		"sslnegotiation=postgres target_session_attrs=any connect_timeout=0")
	if err != nil {
		return nil, fmt.Errorf("a PG* environment variable is invalid; unset it: %w", err)
	}
	template.User, template.Password = credentials.AdministratorUser, credentials.AdministratorPassword
	template.TLSConfig = credentials.BuildClientTLSConfig()
	template.TLSConfig.MinVersion = tls.VersionTLS12
	template.ConnectTimeout = connectTimeout
	template.OnNotice, template.AfterConnect = recordNotice, prepareAdministratorSession
	template.RuntimeParams = maps.Clone(sessionSettings)
	maps.Copy(template.RuntimeParams, valueSettings)
	template.RuntimeParams["application_name"] = "pgrekey"
	// A policy that would hide rows raises an error instead, as in pg_dump. The login can lose BYPASSRLS at any time.
	template.RuntimeParams["row_security"] = "off"
	// Keepalives end the wait for a reply from a machine that has lost power.
	dialer := &net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 5}}
	template.DialFunc = tcputil.OverlapAttempts(dialer.DialContext)
	return &Connector{credentials: credentials, template: template}, nil
}

// disableTransactionTimeout completes sessionSettings. Before version 17, that setting would fail the startup message.
func disableTransactionTimeout(ctx context.Context, conn *pgconn.PgConn) error {
	if GetMajorVersion(conn) < 17 {
		return nil
	}
	return conn.Exec(ctx, "SET transaction_timeout = 0").Close()
}

// prepareAdministratorSession also keeps pgrekey's DDL from firing the application's event triggers.
// Those settings would fail the startup message of a role that lacks the privilege, which preflight reports.
func prepareAdministratorSession(ctx context.Context, conn *pgconn.PgConn) error {
	if err := disableTransactionTimeout(ctx, conn); err != nil || !strings.HasPrefix(conn.ParameterStatus("application_name"), "pgrekey") {
		return err
	}
	return conn.Exec(ctx, `SELECT set_config(name, value, false)
		FROM (VALUES ('session_replication_role', 'replica'), ('event_triggers', 'off')) AS setting (name, value)
		WHERE current_setting(name, true) IS NOT NULL AND has_parameter_privilege(name, 'SET')`).Close()
}

// WithLogin returns the connector of a group whose GetLogin returns login.
func (c *Connector) WithLogin(login *auth.Login) *Connector {
	return &Connector{credentials: c.credentials, template: c.template, login: login}
}

// WithValidation returns a connector whose connections fail if validateServer does.
func (c *Connector) WithValidation(validateServer pgconn.ValidateConnectFunc) *Connector {
	validating := *c
	validating.validateServer = validateServer
	return &validating
}

// IsAttached reports whether the connector is for attached servers.
func (c *Connector) IsAttached() bool { return c.login != nil }

// GetCredentials returns the credentials of the cluster.
func (c *Connector) GetCredentials() *auth.Credentials { return c.credentials }

// BuildConfig returns a new configuration for database at address (host:port). The caller may modify it.
func (c *Connector) BuildConfig(address, database string) *pgx.ConnConfig {
	connConfig := c.template.Copy()
	connConfig.Host, connConfig.Port = splitAddress(address)
	connConfig.Database, connConfig.ValidateConnect = database, c.validateServer
	if c.login != nil {
		connConfig.User, connConfig.Password, connConfig.TLSConfig = c.login.Name, c.login.Password, c.login.BuildTLSConfig(connConfig.Host)
		if c.login.SSLMode == auth.SSLModePrefer {
			connConfig.Fallbacks = []*pgconn.FallbackConfig{{Host: connConfig.Host, Port: connConfig.Port}}
		}
	} else {
		connConfig.RuntimeParams[managedSetting] = "on"
	}
	return connConfig
}

// Connect opens a connection to database at address (host:port).
func (c *Connector) Connect(ctx context.Context, address, database string) (*pgx.Conn, error) {
	return pgx.ConnectConfig(ctx, c.BuildConfig(address, database))
}

// splitAddress returns port 0 for a malformed address, so that connecting fails with the address in the error.
func splitAddress(address string) (string, uint16) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || parseErr != nil {
		return address, 0
	}
	return host, uint16(port)
}

// CreateClientCommand returns a command for a libpq program such as psql or pg_dump. The
// administrator connection is in its environment, and the CA certificate in its ExtraFiles.
func (i *Installation) CreateClientCommand(ctx context.Context, connector *Connector, address, database, program string,
	arguments ...string,
) *exec.Cmd {
	command := exec.CommandContext(ctx, i.GetProgramPath(program), arguments...)
	command.Env = buildEnvironment()
	connector.AddConnection(command, address, database)
	return command
}

// AddConnection adds the administrator connection to the environment of a libpq program.
func (c *Connector) AddConnection(command *exec.Cmd, address, database string) {
	var options []string
	for name, value := range sessionSettings {
		options = append(options, "-c "+name+"="+strings.ReplaceAll(value, " ", `\ `))
	}
	login := cmp.Or(c.login, new(c.credentials.BuildAdministratorLogin()))
	rootPath := "/nonexistent"
	if login.RootCertificates != "" {
		rootPath = passContent(command, login.RootCertificates)
	} else if login.SSLMode == auth.SSLModeVerifyFull {
		rootPath = "system"
	}
	host, port := splitAddress(address)
	command.Env = append(command.Env,
		"PGHOST="+host, "PGPORT="+strconv.Itoa(int(port)), "PGDATABASE="+database,
		"PGUSER="+login.Name, "PGPASSWORD="+login.Password,
		"PGSSLMODE="+login.SSLMode, "PGSSLROOTCERT="+rootPath, "PGSSLCERT=/nonexistent", "PGGSSENCMODE=disable",
		"PGCONNECT_TIMEOUT="+strconv.Itoa(int(connectTimeout.Seconds())), "PGAPPNAME=pgrekey",
		"PGCLIENTENCODING=UTF8", "PGOPTIONS="+strings.Join(options, " "))
}

// passContent is passFile for an anonymous file, which is closed when command is
// garbage collected. After a failure the command does not start.
func passContent(command *exec.Cmd, content string) string {
	descriptor, err := unix.MemfdCreate("content", unix.MFD_CLOEXEC)
	if err != nil {
		command.Err = fmt.Errorf("create an anonymous file: %w", err)
		return ""
	}
	file := os.NewFile(uintptr(descriptor), "content")
	if _, err := file.WriteString(content); err != nil {
		command.Err = err
	}
	return passFile(command, file)
}

// passFile makes command inherit file, and returns the path at which the command can open it.
func passFile(command *exec.Cmd, file *os.File) string {
	command.ExtraFiles = append(command.ExtraFiles, file)
	return fmt.Sprintf("/proc/self/fd/%d", 2+len(command.ExtraFiles))
}

// buildEnvironment returns this process's environment with untranslated messages and without libpq's variables.
func buildEnvironment() []string {
	return append(slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "PG") }), "LC_ALL=C")
}
