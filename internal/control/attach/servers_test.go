package attach_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func resolveDSN(dsn string) (*shardmap.ServerSet, error) {
	return (&attach.Servers{Shards: []string{dsn}}).ResolveServerSet()
}

func TestServers_ResolveAcceptsBothForms(t *testing.T) {
	t.Parallel()
	for _, dsn := range []string{
		"postgresql://mover:a%20b@one:5433,[::1]:5434/billing?sslmode=require&target_session_attrs=read-write",
		"host=one,::1 port=5433,5434 user=mover password='a b' dbname=billing application_name='sslmode=disable' sslmode = require",
	} {
		set, err := resolveDSN(dsn)
		require.NoError(t, err)
		require.Equal(t, &shardmap.ServerSet{Database: "billing", Attachments: []shardmap.Attachment{{
			Addresses: []string{"one:5433", "[::1]:5434"}, Login: auth.Login{Role: auth.Role{Name: "mover", Password: "a b"}, SSLMode: "require"},
		}}}, set)
		require.True(t, attach.HasPassword(dsn))
	}
	require.False(t, attach.HasPassword("postgres://mover@one:5433,two:5433/billing"))
	require.False(t, attach.HasPassword("host=one application_name='password=x'"))
}

func TestServers_ResolveRefusesWithoutThePassword(t *testing.T) {
	t.Parallel()
	for dsn, expected := range map[string]string{
		"postgres://mover:se%cret@one/billing":                                "percent-encoded",
		"postgres://mover:secret@one":                                         "names no database",
		"host=/var/run/postgresql password=secret dbname=billing":             "Unix socket",
		"postgres://mover:secret@one/billing?sslmode=verify-full":             "needs sslrootcert",
		"host=one password=secret dbname=b sslmode=require sslrootcert=/none": "/none",
	} {
		_, err := resolveDSN(dsn)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "cret")
	}
	_, err := (&attach.Servers{Shards: []string{"host=one dbname=a", "host=two dbname=b"}}).ResolveServerSet()
	require.ErrorContains(t, err, "same name on every shard")
}

func TestServers_ResolveRefusesAnUnsetPasswordVariable(t *testing.T) {
	t.Parallel()
	_, err := (&attach.Servers{
		Shards: []string{"host=one dbname=a"}, Roles: []attach.Role{{Name: "web", PasswordVariable: "unset-secret"}},
	}).ResolveServerSet()
	require.ErrorContains(t, err, `password of role "web" is empty or not exported`)
	require.NotContains(t, err.Error(), "secret")
}

func TestServers_ResolveVerifiesLikeLibpq(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	other, err := auth.GenerateCredentials()
	require.NoError(t, err)
	for _, test := range []struct{ sslMode, root, expected string }{
		{"verify-ca", server.Credentials.CACertificate, ""},
		{"require", other.CACertificate, "unknown authority"},
		{"verify-full", server.Credentials.CACertificate, "certificate is valid for"},
	} {
		rootPath := filepath.Join(t.TempDir(), "root.crt")
		require.NoError(t, os.WriteFile(rootPath, []byte(test.root), 0o600))
		set, err := resolveDSN("postgres://app:" + server.Credentials.ApplicationPassword + "@" + server.Address +
			"/app?sslmode=" + test.sslMode + "&sslrootcert=" + rootPath)
		require.NoError(t, err)
		connector := server.Connector.WithLogin(&set.Attachments[0].Login)
		programErr := server.Installation.CreateClientCommand(t.Context(), connector, server.Address, set.Database,
			"psql", "--command=SELECT").Run()
		conn, err := connector.Connect(t.Context(), server.Address, set.Database)
		if test.expected == "" {
			require.NoError(t, programErr)
			require.NoError(t, err)
			require.NoError(t, conn.Close(t.Context()))
		} else {
			require.Error(t, programErr)
			require.ErrorContains(t, err, test.expected)
		}
	}
}

// FuzzHasPassword compares the reading of a DSN's settings with pgconn's.
func FuzzHasPassword(f *testing.F) {
	f.Setenv("PGPASSWORD", "")
	f.Setenv("PGPASSFILE", filepath.Join(f.TempDir(), "absent"))
	f.Setenv("PGSSLMODE", "disable")
	f.Add("postgres://mover:secret@one:1,two:2/billing?password=x")
	f.Add(`host=one password='a\'b' dbname=billing`)
	namesFile := regexp.MustCompile(`file|service|ssl|%`)
	f.Fuzz(func(t *testing.T, dsn string) {
		hasPassword := attach.HasPassword(dsn)
		if namesFile.MatchString(dsn) {
			return
		}
		if parsed, err := pgconn.ParseConfig(dsn); err == nil && parsed.Password != "" {
			require.True(t, hasPassword)
		}
	})
}
