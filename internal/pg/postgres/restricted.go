package postgres

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	_ "embed" // Required by go:embed.
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// PostgreSQL runs the code of a table's owner with the privileges of whoever uses the table: constraints and triggers
// in a write, casts in a read, and the constant parts of index expressions and partition keys even in planning and in DDL.
// So the administrator of a managed server, a superuser, leaves every such statement to RestrictedRole:
//
//   - A query or a write runs in a session of that role (BuildRestrictedConfig). SET ROLE would not do, since the code can reset it.
//   - DDL has to share the administrator's transaction, and runs there in a security-restricted operation (FormatOwnerDDL).
//
// An attached server has no such role, and everything runs as its one login. See journal/decisions/owner-privileges.md.

// RestrictedRole can read and write the application's tables and the applier's state, but not the fence's.
const RestrictedRole = "pgrekey_restricted"

// managedSetting marks the configurations and the sessions of a managed server's administrator.
const managedSetting = "pgrekey.is_managed"

// restrictedRoleCondition is true in SQL if the current user can hand work to RestrictedRole.
const restrictedRoleCondition = "EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND rolsuper AND to_regrole('" +
	RestrictedRole + "') IS NOT NULL)"

// SuperuserRolesQuery selects the OIDs of the roles that are superusers or can become one.
const SuperuserRolesQuery = `SELECT member.oid FROM pg_roles AS member WHERE EXISTS (SELECT FROM pg_roles AS granted
    WHERE (granted.rolsuper OR granted.rolcreaterole AND current_setting('server_version_num')::integer < 160000
           OR granted.rolname IN ('pg_execute_server_program', 'pg_read_server_files', 'pg_write_server_files'))
        AND pg_has_role(member.oid, granted.oid, 'MEMBER'))`

var (
	//go:embed restricted.sql
	grantsTemplate string
	//go:embed ownerddl.sql
	ownerDDLTemplate string
)

// missingGrantsSQL gives RestrictedRole what it lacks for the present objects. It writes nothing if that is nothing.
var missingGrantsSQL = formatRestrictedBlock(grantsTemplate)

// RestrictedGrantsSQL sets the privileges after DDL that can create tables: it runs ProtectionSQL, and gives RestrictedRole what it lacks.
var RestrictedGrantsSQL = ProtectionSQL + ";\n" + missingGrantsSQL

// formatRestrictedBlock returns a DO statement for template. replacements has pairs of a placeholder and its SQL.
func formatRestrictedBlock(template string, replacements ...string) string {
	replacements = append(replacements, ":has_restricted_role", restrictedRoleCondition, ":superuser_roles", SuperuserRolesQuery,
		":restricted_role", RestrictedRole,
		":membership_options", `CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN ' WITH SET FALSE' ELSE '' END`)
	return "DO " + sqltext.QuoteLiteral(strings.NewReplacer(replacements...).Replace(template))
}

// FormatOwnerDDL returns a statement for the administrator that runs sql, which creates or changes an object
// of the role called owner in the schema called schema, as RestrictedRole. If owner is a superuser, sql runs as it is.
func FormatOwnerDDL(owner, schema, sql string) string {
	return FormatOwnerDDLWithOperators(owner, schema, sql, nil)
}

// FormatOwnerDDLWithOperators is FormatOwnerDDL for sql whose implicit operators are in pg_catalog or operatorSchemas, unless that is nil.
func FormatOwnerDDLWithOperators(owner, schema, sql string, operatorSchemas []string) string {
	sql = addOperatorSchemas(sql, operatorSchemas)
	return formatRestrictedBlock(ownerDDLTemplate, ":owner", "(SELECT oid FROM pg_roles WHERE rolname = "+sqltext.QuoteLiteral(owner)+")",
		":keeps_plans", "false", ":schema", sqltext.QuoteLiteral(schema), ":sql", sqltext.QuoteLiteral(sql))
}

// FormatTableDDL is FormatOwnerDDL for sql that uses the existing table with the quoted name tableName, and creates nothing in its schema.
// Other sessions keep their plans of other tables.
func FormatTableDDL(tableName, sql string) string {
	return formatRestrictedBlock(ownerDDLTemplate,
		":owner", "(SELECT relowner FROM pg_class WHERE oid = to_regclass("+sqltext.QuoteLiteral(tableName)+"))",
		":keeps_plans", "true", ":schema", "NULL", ":sql", sqltext.QuoteLiteral(sql))
}

// FormatIdentityChange returns the administrator's statement that sets the REPLICA IDENTITY of the table with
// the quoted name tableName to clause, if the table exists.
func FormatIdentityChange(tableName, clause string) string {
	return FormatTableDDL(tableName, "ALTER TABLE IF EXISTS "+tableName+" REPLICA IDENTITY "+clause)
}

// FormatDefinerChange returns the statement that makes the SECURITY DEFINER function with signature run as RestrictedRole.
func FormatDefinerChange(signature string) string {
	return formatRestrictedBlock("BEGIN IF :has_restricted_role THEN ALTER FUNCTION :function OWNER TO :restricted_role; END IF; END",
		":function", signature)
}

// BuildRestrictedConfig returns a copy of the administrator's config for a session that uses the application's tables.
func BuildRestrictedConfig(config *pgx.ConnConfig) *pgx.ConnConfig {
	config = config.Copy()
	config.AfterConnect = disableTransactionTimeout // Its writes fire triggers and foreign key actions.
	if isManagedAdministrator(config) {
		config.User, config.Password = RestrictedRole, deriveRestrictedPassword(config.Password)
		delete(config.RuntimeParams, managedSetting)
	}
	return config
}

func isManagedAdministrator(config *pgx.ConnConfig) bool {
	return config.RuntimeParams[managedSetting] != ""
}

// deriveRestrictedPassword needs no stored secret, and its result does not reveal administratorPassword.
func deriveRestrictedPassword(administratorPassword string) string {
	mac := hmac.New(sha256.New, []byte(administratorPassword))
	mac.Write([]byte(RestrictedRole))
	return hex.EncodeToString(mac.Sum(nil))
}

func buildRestrictedVerifier(administratorPassword string) (string, error) {
	password := deriveRestrictedPassword(administratorPassword)
	return buildSaltedVerifier(password, RestrictedRole, password)
}

// PrepareRestrictedRole runs missingGrantsSQL on the administrator's conn. It also
// restores the role's password, which code that runs as the role can change.
func PrepareRestrictedRole(ctx context.Context, conn *pgx.Conn) error {
	config := conn.Config()
	if !isManagedAdministrator(config) {
		return nil
	}
	verifier, err := buildRestrictedVerifier(config.Password)
	if err != nil {
		return err
	}
	var isCurrent bool
	err = conn.QueryRow(ctx, "SELECT rolpassword IS NOT DISTINCT FROM $2 FROM pg_authid WHERE rolname = $1",
		RestrictedRole, verifier).Scan(&isCurrent)
	if err == nil && !isCurrent {
		_, err = conn.Exec(ctx, SuppressStatementLogSQL+"; ALTER ROLE "+RestrictedRole+" PASSWORD "+sqltext.QuoteLiteral(verifier))
	}
	if err == nil {
		_, err = conn.Exec(ctx, missingGrantsSQL)
	}
	if err != nil {
		return fmt.Errorf("prepare role %s: %w", RestrictedRole, err)
	}
	return nil
}

// ConnectRestricted opens a session that may use the application's tables, on the server of the administrator's conn.
func ConnectRestricted(ctx context.Context, conn *pgx.Conn) (*pgx.Conn, error) {
	if err := PrepareRestrictedRole(ctx, conn); err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, BuildRestrictedConfig(conn.Config()))
}

// RunRestricted calls run with a session from ConnectRestricted.
func RunRestricted(ctx context.Context, conn *pgx.Conn, run func(*pgx.Conn) error) error {
	restricted, err := ConnectRestricted(ctx, conn)
	if err != nil {
		return err
	}
	defer restricted.Close(ctx)
	return run(restricted)
}
