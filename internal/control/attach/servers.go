// Package attach checks and follows PostgreSQL servers that the cluster does not run: those of attached shards.
package attach

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Servers is the part of an attachment file that describes the servers. docs/attach.md explains the fields.
type Servers struct {
	// Shards has one DSN for each shard.
	Shards                    []string `yaml:"shards"`
	Roles                     []Role   `yaml:"roles"`
	AllowAsynchronousFailover bool     `yaml:"allow_asynchronous_failover"`
}

// Role is an application role, with its password or the name of the environment variable that has it.
type Role struct {
	Name             string `yaml:"name"`
	Password         string `yaml:"password"`
	PasswordVariable string `yaml:"password_variable"`
}

var (
	urlPattern = regexp.MustCompile(`^postgres(ql)?://`)
	// misplacedAtSignPattern matches a URL whose password has an unencoded @ or /.
	misplacedAtSignPattern = regexp.MustCompile(`^\w+://[^?]*[@/][^?]*@`)
	// keywordPattern matches one setting of a DSN that is not a URL.
	keywordPattern = regexp.MustCompile(`(?s)(\w+)\s*=\s*(?:'((?:\\.|[^'\\])*)'|((?:\\.|[^\s\\])*))`)
	escapePattern  = regexp.MustCompile(`(?s)\\(.)`)
)

// ResolveServerSet parses the DSNs and reads the passwords and certificates that they and the roles refer to. Its errors contain no DSN.
func (s *Servers) ResolveServerSet() (*shardmap.ServerSet, error) {
	if len(s.Shards) == 0 {
		return nil, errors.New("no shard is listed; give one DSN for each shard")
	}
	set := &shardmap.ServerSet{}
	for index, dsn := range s.Shards {
		attachment, database, err := parseDSN(dsn)
		if err != nil {
			return nil, fmt.Errorf("the DSN of shard %d: %w", index, err)
		}
		if set.Database = cmp.Or(set.Database, database); database != set.Database {
			return nil, fmt.Errorf("shard %d has database %q, and shard 0 has %q; give the database the same name on every shard",
				index, database, set.Database)
		}
		attachment.AllowsAsynchronousFailover = s.AllowAsynchronousFailover
		set.Attachments = append(set.Attachments, attachment)
	}
	for index, role := range s.Roles {
		password := cmp.Or(role.Password, os.Getenv(role.PasswordVariable))
		// The variable's name is omitted because a password may have been given in its place.
		if password == "" && role.PasswordVariable != "" {
			return nil, fmt.Errorf("the environment variable with the password of role %q is empty or not exported; "+
				"export the one that password_variable or --role names", role.Name)
		}
		if role.Name == "" || password == "" { // The name can contain the missing password.
			return nil, fmt.Errorf("role %d lacks a name or a password; set password or password_variable, or write --role NAME=VARIABLE", index)
		}
		set.Roles = append(set.Roles, auth.Role{Name: role.Name, Password: password})
	}
	return set, nil
}

// HasPassword reports whether dsn contains a password.
func HasPassword(dsn string) bool {
	authority, _, _ := strings.Cut(urlPattern.ReplaceAllString(dsn, ""), "/")
	userInfo, _, hasUser := strings.Cut(authority, "@")
	return urlPattern.MatchString(dsn) && hasUser && strings.Contains(userInfo, ":") || findSetting(dsn, "password") != ""
}

// findSetting returns a setting of dsn that pgconn.Config does not keep, or "".
func findSetting(dsn, name string) (value string) {
	if urlPattern.MatchString(dsn) {
		_, query, _ := strings.Cut(dsn, "?")
		settings, _ := url.ParseQuery(query) // pgconn.ParseConfig reports a malformed one.
		return settings.Get(name)
	}
	for _, match := range keywordPattern.FindAllStringSubmatch(dsn, -1) {
		if match[1] == name {
			value = escapePattern.ReplaceAllString(match[2]+match[3], "$1")
		}
	}
	return value
}

// hasMisplacedPassword reports whether a part of the password of dsn can be in a field of parsed that messages and logs name.
func hasMisplacedPassword(dsn string, parsed *pgconn.Config) bool {
	if urlPattern.MatchString(dsn) && misplacedAtSignPattern.MatchString(dsn) {
		return true
	}
	fields := []string{parsed.User, parsed.Database, parsed.Host}
	for _, fallback := range parsed.Fallbacks {
		fields = append(fields, fallback.Host)
	}
	return slices.ContainsFunc(fields, config.ContainsPassword)
}

func parseDSN(dsn string) (attachment shardmap.Attachment, database string, err error) {
	parsed, err := pgconn.ParseConfig(dsn)
	if pathError, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return attachment, "", pathError
	} else if err != nil || hasMisplacedPassword(dsn, parsed) {
		// The parser's error can quote a malformed password.
		return attachment, "", errors.New("it is invalid; write postgres://USER@HOST1:PORT,HOST2:PORT/DATABASE?sslmode=MODE, " +
			"with special characters percent-encoded")
	}
	if parsed.Database == "" {
		return attachment, "", errors.New("it names no database; add one")
	}
	for _, server := range append([]*pgconn.FallbackConfig{{Host: parsed.Host, Port: parsed.Port}}, parsed.Fallbacks...) {
		if strings.HasPrefix(server.Host, "/") {
			return attachment, "", errors.New("it names no host, or a Unix socket; " +
				"give the addresses at which every node of the cluster reaches the servers")
		}
		if address := net.JoinHostPort(server.Host, strconv.Itoa(int(server.Port))); !slices.Contains(attachment.Addresses, address) {
			attachment.Addresses = append(attachment.Addresses, address)
		}
	}
	attachment.Login, err = buildLogin(dsn, parsed)
	return attachment, parsed.Database, err
}

func buildLogin(dsn string, parsed *pgconn.Config) (auth.Login, error) {
	login := auth.Login{
		Role:    auth.Role{Name: parsed.User, Password: parsed.Password},
		SSLMode: cmp.Or(findSetting(dsn, "sslmode"), os.Getenv("PGSSLMODE"), auth.SSLModePrefer),
	}
	if findSetting(dsn, "sslcert") != "" {
		return login, errors.New("client certificates are not supported; use a password")
	}
	switch rootPath := cmp.Or(findSetting(dsn, "sslrootcert"), os.Getenv("PGSSLROOTCERT")); {
	case rootPath == "system":
		login.SSLMode = auth.SSLModeVerifyFull
	case login.SSLMode == "allow", login.SSLMode == auth.SSLModePrefer:
		login.SSLMode = auth.SSLModePrefer
	case login.SSLMode == auth.SSLModeDisable:
	case rootPath != "":
		content, err := os.ReadFile(rootPath) //nolint:gosec // The operator's file.
		if err != nil || !x509.NewCertPool().AppendCertsFromPEM(content) {
			return login, errors.Join(fmt.Errorf("sslrootcert %s has no PEM certificate", rootPath), err)
		}
		if login.RootCertificates = string(content); login.SSLMode == auth.SSLModeRequire {
			login.SSLMode = auth.SSLModeVerifyCA // As in libpq.
		}
	case login.SSLMode != auth.SSLModeRequire:
		return login, fmt.Errorf("sslmode=%s needs sslrootcert; set it to a file, or to system", login.SSLMode)
	}
	return login, nil
}
