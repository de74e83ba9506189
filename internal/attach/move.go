package attach

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/preflight"
	"github.com/pgrekey/pgrekey/internal/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	// bytewiseCollation is the result of collationQuery for a database that orders text and converts its case like a managed one.
	bytewiseCollation = "C"
	// The column with the locale of the other providers has another name before version 17.
	// The conversion of the sample tells the rules of ASCII, of Turkish and of full Unicode case mapping from the simple ones.
	collationQuery = `SELECT CASE WHEN datlocprovider = 'i' THEN 'ICU ' || coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale')
		WHEN datlocprovider = 'b' OR datcollate ~ '^(C|POSIX)($|\.)' THEN 'C' ELSE replace(lower(datcollate), '-', '') END
		|| CASE upper('éiß') WHEN 'ÉIß' THEN '' ELSE ' with upper(''éiß'') = ' || quote_literal(upper('éiß')) END
		FROM pg_database AS d WHERE datname = current_database()`

	// unlistedRolesQuery returns the roles of a managed shard that can log in and are not in $1.
	unlistedRolesQuery = "SELECT rolname::text FROM pg_authid WHERE rolcanlogin AND rolpassword IS NOT NULL AND rolname <> ALL ($1::text[])"
)

// CheckMove adds the checks that attached shards need to plan, and completes it
// for targets, which is nil if agents create the new shards.
func CheckMove(ctx context.Context, installation *postgres.Installation, connector *postgres.Connector, state *shardmap.State,
	targets *shardmap.ServerSet, plan *preflight.Plan,
) (err error) {
	shardMap := state.Map
	if targets == nil && !state.IsAttached(shardMap.Current) {
		return nil
	}
	i := NewInspector(connector, shardMap.Database)
	plan.Roles = mergeRoles(connector.GetCredentials(), shardMap.Roles, targets)
	sources := make([]*shardmap.Group, len(shardMap.Current.Shards))
	for index, shard := range shardMap.Current.Shards {
		sources[index] = state.Groups[shard]
	}
	collations := make([]string, len(sources))
	err = RunOnPrimaries(ctx, connector, state, i.database, sources, func(conn *pgx.Conn, index int) error {
		if err := i.checkSource(ctx, conn, state, sources[index], plan.Roles); err != nil {
			return err
		}
		return conn.QueryRow(ctx, collationQuery).Scan(&collations[index])
	})
	if err != nil {
		return err
	}
	switch {
	case targets == nil && collations[0] != bytewiseCollation:
		i.addProblem(sources[0].Name, fmt.Sprintf("the database has collation %s, but managed shards have LC_COLLATE C and LC_CTYPE C.UTF-8", collations[0]),
			"create the new databases with the same locale, and pass them as --targets")
	case targets == nil:
	case targets.Database != i.database, len(targets.Attachments) != len(plan.Target.Shards):
		i.addProblem("the targets", fmt.Sprintf("%d databases called %q are listed", len(targets.Attachments), targets.Database),
			fmt.Sprintf("list %d databases called %q, or correct --shards", len(plan.Target.Shards), i.database))
	default:
		if plan.AttachedGroups, err = i.CreateGroups(ctx, state, plan.Target.ID, targets.Attachments, plan.Roles); err != nil {
			return err
		}
		schema, err := schemacopy.Dump(ctx, installation, connector.WithLogin(sources[0].GetLogin()), state.FormatPrimaryAddress(sources[0]), i.database)
		if err != nil {
			return err
		}
		err = RunOnPrimaries(ctx, connector, state, i.database, plan.AttachedGroups, func(conn *pgx.Conn, index int) error {
			return i.checkTarget(ctx, conn, plan.Target.Shards[index], collations[0], schema)
		})
		if err != nil {
			return err
		}
	}
	plan.Warnings, plan.LacksPreparedTransactions = append(plan.Warnings, i.GetWarnings()...), i.lacksPreparedTransactions.Load()
	return i.GetRefusal()
}

// mergeRoles returns the roles that can log in to a router during the move.
func mergeRoles(credentials *config.Credentials, recorded []config.Role, targets *shardmap.ServerSet) []config.Role {
	merged := shardmap.Map{Roles: slices.Clone(recorded)}
	if len(recorded) == 0 {
		merged.Roles = []config.Role{{Name: credentials.ApplicationUser, Password: credentials.ApplicationPassword}}
	}
	if targets == nil {
		return merged.Roles
	}
	for _, role := range targets.Roles {
		if existing := merged.FindRole(role.Name); existing != nil {
			*existing = role
		} else {
			merged.Roles = append(merged.Roles, role)
		}
	}
	return merged.Roles
}

func (i *Inspector) checkSource(ctx context.Context, conn *pgx.Conn, state *shardmap.State, group *shardmap.Group, roles []config.Role) error {
	address := state.FormatPrimaryAddress(group)
	if group.Attachment != nil {
		i.checkRoles(ctx, group.Name, group.Attachment.Login, address, roles)
		primary, err := readProbe(ctx, conn)
		if err != nil {
			return err
		}
		i.checkFailover(group, primary)
		probes, errs := i.probeServers(ctx, group)
		for index, server := range probes {
			if errs[index] == nil {
				i.checkOrigins(group.Name, group.Attachment.Addresses[index], server, primary)
			}
		}
		return nil
	}
	credentials := i.connector.GetCredentials()
	i.checkRoles(ctx, group.Name, credentials.BuildAdministratorLogin(), address, roles)
	listed := []string{credentials.AdministratorUser, credentials.ApplicationUser, postgres.RestrictedRole}
	for _, role := range roles {
		listed = append(listed, role.Name)
	}
	rows, _ := conn.Query(ctx, unlistedRolesQuery, listed)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, name := range names {
		i.addProblem(group.Name, fmt.Sprintf("role %q could no longer log in to a router", name), "list it with its password in the roles of --targets")
	}
	return err
}

// checkTarget creates the schema in a transaction that it rolls back, which finds every missing role, extension and privilege.
func (i *Inspector) checkTarget(ctx context.Context, conn *pgx.Conn, shard, sourceCollation string, schema *schemacopy.Schema) error {
	var collation string
	if err := conn.QueryRow(ctx, collationQuery).Scan(&collation); err != nil {
		return err
	}
	if collation != sourceCollation {
		i.addProblem(shard, fmt.Sprintf("the database has collation %s, and the current shards have %s", collation, sourceCollation), "create it with the same locale")
	}
	objects, err := catalog.Query(ctx, conn, `SELECT formatted_name FROM application_relation
		UNION ALL SELECT 'schema pgrekey' WHERE to_regnamespace('pgrekey') IS NOT NULL LIMIT 1`, pgx.RowTo[string])
	if err != nil || len(objects) > 0 {
		i.addProblem(shard, fmt.Sprintf("the database is not empty: it has %v", objects), "use a new database")
		return err
	}
	err = schemacopy.TryCreation(ctx, conn, schema, func() error {
		for _, list := range []func(context.Context, *pgx.Conn) ([]preflight.Problem, error){preflight.ListMissingPrivileges, preflight.ListUnsupported} {
			problems, err := list(ctx, conn)
			if err != nil {
				return err
			}
			i.addProblems(shard, problems)
		}
		return nil
	})
	if postgres.GetSQLState(err) != "" {
		i.addProblem(shard, "the schema cannot be created: "+err.Error(),
			"create the roles and extensions of the current shards, and grant the administrator the roles that own the database and its objects")
		return nil
	}
	return err
}
