package postgres

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/xdg-go/scram"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

const scramIterationCount = 4096

// SuppressStatementLogSQL keeps the password verifiers of a transaction out of the server's log.
const SuppressStatementLogSQL = "SET LOCAL log_statement = none; SET LOCAL log_min_duration_statement = -1; " +
	"SET LOCAL log_min_error_statement = panic"

// BuildVerifier returns the SCRAM verifier of a role as pg_authid stores it. The
// salt depends only on the cluster and the role, so every host computes the same
// verifier, and a router can use one client's SCRAM key on every shard.
func BuildVerifier(credentials *auth.Credentials, role, password string) (string, error) {
	return buildSaltedVerifier(credentials.CACertificate, role, password)
}

func buildSaltedVerifier(saltSeed, role, password string) (string, error) {
	client, err := scram.SHA256.NewClient(role, password, "")
	if err != nil {
		// The library's error would contain the password.
		return "", fmt.Errorf("the name or password of role %q has a character that SASLprep prohibits", role)
	}
	digest := sha256.Sum256([]byte(saltSeed + role))
	salt := digest[:16]
	stored, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: scramIterationCount})
	if err != nil {
		return "", fmt.Errorf("compute SCRAM verifier of role %q: %w", role, err)
	}
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", scramIterationCount, encode(salt), encode(stored.StoredKey), encode(stored.ServerKey)), nil
}

// formatRoleStatements returns the SQL that sets the administrator's password and creates the other roles.
func formatRoleStatements(credentials *auth.Credentials) ([]string, error) {
	administratorVerifier, err := BuildVerifier(credentials, credentials.AdministratorUser, credentials.AdministratorPassword)
	if err != nil {
		return nil, err
	}
	applicationVerifier, err := BuildVerifier(credentials, credentials.ApplicationUser, credentials.ApplicationPassword)
	if err != nil {
		return nil, err
	}
	restrictedVerifier, err := buildRestrictedVerifier(credentials.AdministratorPassword)
	if err != nil {
		return nil, err
	}
	return []string{
		"CREATE ROLE " + RestrictedRole + " LOGIN BYPASSRLS PASSWORD " + quoteString(restrictedVerifier),
		"GRANT SET ON PARAMETER session_replication_role TO " + RestrictedRole,
		"ALTER ROLE CURRENT_USER PASSWORD " + quoteString(administratorVerifier),
		"CREATE ROLE " + pgx.Identifier{credentials.ApplicationUser}.Sanitize() + " LOGIN PASSWORD " + quoteString(applicationVerifier),
	}, nil
}

// quoteString quotes a value for postgresql.conf, or a value without backslashes and line breaks for SQL.
func quoteString(value string) string {
	return "'" + strings.NewReplacer(`'`, `''`, `\`, `\\`, "\n", `\n`).Replace(value) + "'"
}
