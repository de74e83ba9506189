package directclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// ListUndeniableLogins returns a problem for each role on which DenyLogins would fail if the map had roles.
// It tries the denial on the administrator's conn in transactions that it rolls back.
func ListUndeniableLogins(ctx context.Context, conn *pgx.Conn, roles []auth.Role) (problems []refusal.Problem, err error) {
	shardMap := &shardmap.Map{Roles: roles}
	unalterableNames, err := listUnalterableRoles(ctx, conn, shardMap)
	if err != nil || len(unalterableNames) == 0 {
		return nil, err
	}
	var admittedNames []string
	err = runAndRollBack(ctx, conn, func() (err error) {
		if err = executePrivilegeChanges(ctx, conn, revokeQuery, unalterableNames); err == nil {
			admittedNames, err = listRoles(ctx, conn, shardMap, canUseRowsCondition)
		}
		return err
	})
	for _, name := range admittedNames {
		if slices.Contains(unalterableNames, name) {
			problems = append(problems, refusal.Problem{
				Reason: fmt.Sprintf("the first cut cannot deny the direct login of role %q, which could then read outdated rows", name),
				Remedy: fmt.Sprintf("list it in `roles`, run GRANT %s TO %s, or deny the login now as a superuser with %s",
					sqltext.QuoteIdentifier(name), sqltext.QuoteIdentifier(conn.Config().User),
					formatAlterRoles(conn, []string{name}, denialClause)),
			})
		}
	}
	return problems, err
}

// listUnalterableRoles returns the admitted roles that alterRoles would leave unchanged.
func listUnalterableRoles(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map) (unalterableNames []string, err error) {
	names, err := listRoles(ctx, conn, shardMap, "can_log_in AND name <> ALL ($1::text[])")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		err := alterRole(name, formatAlterRoles(conn, []string{name}, denialClause), func(sql string) error {
			return runAndRollBack(ctx, conn, func() error { return conn.PgConn().Exec(ctx, sql).Close() })
		})
		if postgres.GetSQLState(err) == codeInsufficientPrivilege {
			unalterableNames = append(unalterableNames, name)
		} else if err != nil {
			return nil, fmt.Errorf("try to deny the login of role %q: %w", name, err)
		}
	}
	return unalterableNames, nil
}

func runAndRollBack(ctx context.Context, conn *pgx.Conn, run func() error) error {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(run(), tx.Rollback(ctx))
}
