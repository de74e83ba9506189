package directclient

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A role whose settings the administrator may not change loses the privilege CONNECT, which the database's owner can revoke.

// formatChangesSQL ends a query whose table change has rows of connect_change. It returns the statement for each.
const formatChangesSQL = `SELECT format(CASE WHEN is_revoked THEN 'REVOKE CONNECT ON DATABASE %I FROM %s'
		WHEN is_grantable THEN 'GRANT CONNECT ON DATABASE %I TO %s WITH GRANT OPTION' ELSE 'GRANT CONNECT ON DATABASE %I TO %s' END,
		current_database(), coalesce(quote_ident(role_name), 'PUBLIC'))
	FROM change WHERE role_name IS NULL OR role_name IN (SELECT rolname FROM pg_roles)`

// revokeQuery revokes each grant through which one of the roles $1 connects, unless it is that of another login role.
// Every other login role that can connect gets its own grant.
const revokeQuery = `WITH database AS (
		SELECT * FROM pg_database WHERE datname = current_database() AND pg_has_role(datdba, 'USAGE')
	), entry AS (
		SELECT grantee, rolname, rolcanlogin, is_grantable
		FROM database, aclexplode(coalesce(datacl, acldefault('d', datdba))) LEFT JOIN pg_roles ON pg_roles.oid = grantee
		WHERE privilege_type = 'CONNECT' AND grantor = datdba
	), revoked AS (
		SELECT rolname, true, is_grantable FROM entry WHERE grantee = 0 OR rolname = ANY ($1::name[])
			OR NOT rolcanlogin AND EXISTS (SELECT FROM unnest($1::name[]) AS name WHERE pg_has_role(name, rolname, 'USAGE'))
	), change AS (
		INSERT INTO pgrekey.connect_change TABLE revoked
		UNION ALL
		SELECT rolname, false, false FROM pg_roles
		WHERE rolcanlogin AND NOT rolsuper AND rolname <> ALL ($1::name[]) AND has_database_privilege(oid, current_database(), 'CONNECT')
			AND oid NOT IN (SELECT grantee FROM entry) AND EXISTS (TABLE revoked)
		RETURNING *
	) ` + formatChangesSQL

const restoreQuery = `WITH change AS (DELETE FROM pgrekey.connect_change RETURNING role_name, NOT is_revoked AS is_revoked, is_grantable) ` +
	formatChangesSQL + " ORDER BY is_revoked"

func revokeConnect(ctx context.Context, conn *pgx.Conn, roleNames []string) error {
	return changePrivileges(ctx, conn, revokeQuery, roleNames)
}

func restoreConnect(ctx context.Context, conn *pgx.Conn) error {
	return changePrivileges(ctx, conn, restoreQuery)
}

// changePrivileges runs the statements that query returns, in its transaction.
func changePrivileges(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) error {
	return pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return executePrivilegeChanges(ctx, conn, query, arguments...) })
}

// executePrivilegeChanges is changePrivileges in the open transaction of conn.
func executePrivilegeChanges(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) error {
	// No upgrade converts a shard that an earlier release has retired.
	if isPresent, err := hasSchema(ctx, conn); err != nil {
		return err
	} else if !isPresent {
		if _, err := conn.Exec(ctx, SchemaSQL); err != nil {
			return err
		}
	}
	rows, _ := conn.Query(ctx, query, arguments...)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err == nil {
		_, err = conn.Exec(ctx, strings.Join(statements, ";"))
	}
	return err
}

// hasSchema reports whether SchemaSQL has run in the database of conn.
func hasSchema(ctx context.Context, conn *pgx.Conn) (isPresent bool, err error) {
	err = conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.connect_change') IS NOT NULL").Scan(&isPresent)
	return isPresent, err
}

// FormatRevokedCondition returns the SQL condition, on the server of conn, that DenyLogins has revoked a CONNECT privilege
// of the role whose OID is the SQL expression roleOID.
func FormatRevokedCondition(ctx context.Context, conn *pgx.Conn, roleOID string) (string, error) {
	if isPresent, err := hasSchema(ctx, conn); err != nil || !isPresent {
		return "false", err
	}
	return `EXISTS (SELECT FROM pgrekey.connect_change WHERE is_revoked
		AND (role_name IS NULL OR pg_has_role(` + roleOID + `, to_regrole(quote_ident(role_name)), 'USAGE')))`, nil
}
