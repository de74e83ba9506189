// Package directclient keeps the clients that bypass the routers off a shard whose rows can be outdated.
//
// The denial of a login is stored in the catalogs, so it reaches the standbys, and outlasts a failover and the removal of the
// schema pgrekey. It guards against mistakes, not against intent. See journal/decisions/direct-clients.md.
package directclient

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	codeInsufficientPrivilege = "42501"
	denialClause              = "SET " + postgres.DenialSetting + " = " + postgres.DenialValue
	// canUseRowsCondition selects the rows of rolesQuery whose logins prevent the first cut.
	canUseRowsCondition = "can_log_in AND can_use_rows"
	hasDenialCondition  = `EXISTS (SELECT FROM pg_db_role_setting JOIN pg_database ON pg_database.oid = setdatabase
		WHERE datname = current_database() AND '` + postgres.DenialEntry + `' = ANY (setconfig))`
	// lockKeys identifies the advisory lock that serializes the denial and the admission.
	lockKeys = "1380339270, 0"
)

var (
	// SchemaSQL is part of the schema pgrekey.
	//
	//go:embed schema.sql
	SchemaSQL string
	// DDLGuardSQL is part of the schema pgrekey.
	//
	//go:embed ddlguard.sql
	DDLGuardSQL string
	//go:embed roles.sql
	rolesTemplate string
	rolesQuery    = strings.NewReplacer(":denial_entry", postgres.DenialEntry, ":restricted_role", postgres.RestrictedRole).
			Replace(rolesTemplate)
)

// AdmittedRoleError names the roles that can use the application's rows and whose logins only a superuser can deny, and the remedy.
type AdmittedRoleError struct{ error }

// DenyLogins denies the direct logins to the primary of the administrator's conn, unless the shard has left the move of shardMap.
// isOutdated is true if it has not, also with an error such as an AdmittedRoleError.
func DenyLogins(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) (isOutdated bool, err error) {
	return denyLoginsIf(ctx, conn, shardMap, fmt.Sprint("range_layout_id IS NOT NULL AND epoch <= ", shardMap.Epoch))
}

// DenyLaterLogins is DenyLogins for a shard that keeps the denial of an earlier move. It leaves a shard without any denied role unchanged.
func DenyLaterLogins(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) (isOutdated bool, err error) {
	return denyLoginsIf(ctx, conn, shardMap, hasDenialCondition)
}

func denyLoginsIf(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, condition string) (isOutdated bool, err error) {
	err = runWhileFenceMatches(ctx, conn, condition, func() error {
		isOutdated = true
		names, err := listRoles(ctx, conn, shardMap, "can_log_in")
		if err != nil {
			return err
		}
		if names, err = alterRoles(ctx, conn, shardMap, names, denialClause); err != nil || len(names) == 0 {
			return err
		}
		if err := revokeConnect(ctx, conn, names); err != nil {
			return fmt.Errorf("revoke CONNECT from the roles %s: %w", strings.Join(names, ", "), err)
		}
		if names, err = listRoles(ctx, conn, shardMap, canUseRowsCondition); err != nil || len(names) == 0 {
			return err
		}
		return AdmittedRoleError{fmt.Errorf(
			"role %s could read outdated rows without a router, and role %s may not deny its login; as a superuser, run %s",
			strings.Join(names, ", "), conn.Config().User, formatAlterRoles(conn, names, denialClause))}
	})
	return isOutdated, err
}

// AdmitLogins undoes DenyLogins on a shard whose fence has no ranges.
// remainingSQL has the statements for which the administrator lacks the privilege, or is empty.
func AdmitLogins(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) (remainingSQL string, err error) {
	const clause = "RESET " + postgres.DenialSetting
	err = runWhileFenceMatches(ctx, conn, "range_layout_id IS NULL", func() error {
		if err := restoreConnect(ctx, conn); err != nil {
			return fmt.Errorf("restore the CONNECT privileges: %w", err)
		}
		names, err := listRoles(ctx, conn, shardMap, "has_denial_setting")
		if err == nil {
			names, err = alterRoles(ctx, conn, shardMap, names, clause)
		}
		remainingSQL = formatAlterRoles(conn, names, clause)
		return err
	})
	return remainingSQL, err
}

// runWhileFenceMatches calls run if the row of shard_state meets condition. So no deposed leader denies a login after an abort has admitted it.
func runWhileFenceMatches(ctx context.Context, conn *pgx.Conn, condition string, run func() error) error {
	if _, err := conn.Exec(ctx, "SELECT pg_advisory_lock("+lockKeys+")"); err != nil {
		return err
	}
	defer func() {
		if _, err := conn.Exec(ctx, "SELECT pg_advisory_unlock("+lockKeys+")"); err != nil {
			_ = conn.Close(ctx) // That releases the lock too.
		}
	}()
	var isMatch bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.shard_state') IS NOT NULL").Scan(&isMatch); err != nil || !isMatch {
		return err
	}
	if err := conn.QueryRow(ctx, "SELECT "+condition+" FROM pgrekey.shard_state").Scan(&isMatch); err != nil || !isMatch {
		return err
	}
	return run()
}

// listRoles returns the names of the rows of rolesQuery that meet condition.
func listRoles(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, condition string) ([]string, error) {
	rows, _ := conn.Query(ctx, "SELECT name FROM ("+rolesQuery+") AS role WHERE "+condition+" ORDER BY name", listRoleNames(shardMap.Roles))
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func listRoleNames(roles []auth.Role) []string {
	names := make([]string, len(roles))
	for index, role := range roles {
		names[index] = role.Name
	}
	return names
}

func formatAlterRoles(conn *pgx.Conn, names []string, clause string) string {
	statements := make([]string, len(names))
	for index, name := range names {
		statements[index] = fmt.Sprintf("ALTER ROLE %s IN DATABASE %s %s",
			sqltext.QuoteIdentifier(name), sqltext.QuoteIdentifier(conn.Config().Database), clause)
	}
	return strings.Join(statements, "; ")
}

// alterRoles applies clause to the settings of the roles called names, and returns those for which it has no privilege.
// Any role may change its own settings, so it also tries to become the role, and to log in as it.
func alterRoles(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, names []string, clause string) (unchanged []string, err error) {
	for _, name := range names {
		statement := formatAlterRoles(conn, []string{name}, clause)
		err := alterRole(name, statement, func(sql string) error { return conn.PgConn().Exec(ctx, sql).Close() })
		if role := shardMap.FindRole(name); postgres.GetSQLState(err) == codeInsufficientPrivilege {
			if role == nil {
				unchanged = append(unchanged, name)
				continue
			}
			err = executeAsRole(ctx, conn.Config(), role, statement)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", statement, err)
		}
	}
	return unchanged, nil
}

// alterRole calls executeSQL for statement as the role called name, and without that privilege as the administrator.
func alterRole(name, statement string, executeSQL func(sql string) error) error {
	err := executeSQL("SET LOCAL ROLE " + sqltext.QuoteIdentifier(name) + "; " + statement)
	if postgres.GetSQLState(err) == codeInsufficientPrivilege {
		return executeSQL(statement)
	}
	return err
}

func executeAsRole(ctx context.Context, config *pgx.ConnConfig, role *auth.Role, statement string) error {
	config.User, config.Password = role.Name, role.Password
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "SET ROLE NONE; "+statement) // The role can have another one as its default.
	return err
}
