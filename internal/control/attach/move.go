package attach

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

// unlistedRolesQuery returns the roles of a managed shard that can log in and are not in $1.
const unlistedRolesQuery = "SELECT rolname::text FROM pg_authid WHERE rolcanlogin AND rolpassword IS NOT NULL AND " +
	"rolname <> ALL ($1::text[])"

// CheckMove adds the checks that attached sources or targets need to plan, and completes
// it for targets, which is nil if agents create the new shards.
func CheckMove(ctx context.Context, installation *postgres.Installation, connector *postgres.Connector, state *shardmap.State,
	targets *shardmap.ServerSet, plan *preflight.Plan, options drift.Options,
) error {
	i := NewInspector(connector, state.Map.Database)
	plan.Roles = mergeRoles(connector.GetCredentials(), state.Map.Roles, targets)
	options.LoginRoles = plan.Roles
	checkSource := func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return i.checkSource(ctx, conn, state, state.Groups[shard], plan.Roles)
	}
	err := shardconn.NewFixedPrimaries(connector, state, i.database).RunOnAllShards(ctx, state.Map.Current.Shards, checkSource)
	if err != nil {
		return err
	}
	expected, firstSource := expectedShard{options: options}, state.Groups[state.Map.Current.Shards[0]]
	expected.sources, err = preflight.DescribeSources(ctx, connector, state, options)
	if refusal, isRefusal := errors.AsType[*refusal.Error](err); isRefusal && expected.sources != nil {
		i.problems = append(i.problems, refusal.Problems...)
	} else if err != nil {
		return err
	}
	switch collation := expected.sources[0].GetCollation(); {
	case targets == nil && collation != drift.BytewiseCollation:
		i.addProblem(firstSource.Name, fmt.Sprintf("the database has collation %s, but managed shards have LC_COLLATE C and LC_CTYPE C.UTF-8",
			collation),
			"create the new databases with the same locale, and pass them as --targets")
	case targets == nil:
	case targets.Database != i.database, len(targets.Attachments) != len(plan.Target.Shards):
		i.addProblem("the targets", fmt.Sprintf("%d databases called %q are listed", len(targets.Attachments), targets.Database),
			fmt.Sprintf("list %d databases called %q, or correct --shards", len(plan.Target.Shards), i.database))
	default:
		if plan.AttachedGroups, err = i.CreateGroups(ctx, state, plan.Target.ID, targets.Attachments, plan.Roles, plan.Target.Shards...); err != nil {
			return err
		}
		sourceConnector, sourceAddress := connector.WithLogin(firstSource.GetLogin()), state.FormatPrimaryAddress(firstSource)
		if expected.schema, err = schemacopy.DumpSchema(ctx, installation, sourceConnector, sourceAddress, i.database); err != nil {
			return err
		}
		targetState := &shardmap.State{Groups: map[string]*shardmap.Group{}}
		for _, group := range plan.AttachedGroups {
			targetState.Groups[group.Name] = group
		}
		primaries := shardconn.NewFixedPrimaries(connector, targetState, i.database)
		err = primaries.RunOnAllShards(ctx, plan.Target.Shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
			if err := i.checkPatroni(ctx, conn, targetState.Groups[shard]); err != nil {
				return err
			}
			if err := i.checkNoOtherMove(ctx, conn, shard); err != nil {
				return err
			}
			return i.checkTarget(ctx, conn, shard, expected)
		})
		if err != nil {
			return err
		}
	}
	plan.Warnings, plan.LacksPreparedTransactions = append(plan.Warnings, i.GetWarnings()...), i.lacksPreparedTransactions.Load()
	return i.GetRefusal()
}

// expectedShard is what a target must become.
type expectedShard struct {
	schema  *schemacopy.Schema
	sources []drift.Shard
	options drift.Options
}

// mergeRoles returns the roles that can log in to a router during the move.
func mergeRoles(credentials *auth.Credentials, recorded []auth.Role, targets *shardmap.ServerSet) []auth.Role {
	merged := shardmap.Map{Roles: slices.Clone(recorded)}
	if len(recorded) == 0 {
		merged.Roles = []auth.Role{{Name: credentials.ApplicationUser, Password: credentials.ApplicationPassword}}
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

func (i *Inspector) checkSource(ctx context.Context, conn *pgx.Conn, state *shardmap.State, group *shardmap.Group, roles []auth.Role,
) error {
	address := state.FormatPrimaryAddress(group)
	if group.Attachment != nil {
		i.checkRoles(ctx, group.Name, group.Attachment.Login, address, roles)
		primary, err := readProbe(ctx, conn)
		if err != nil {
			return err
		}
		i.checkFailover(ctx, group, primary)
		if err := i.checkNoOtherMove(ctx, conn, group.Name); err != nil {
			return err
		}
		if err := i.CheckDirectLogins(ctx, conn, group.Name, roles); err != nil {
			return err
		}
		probes, errs := i.probeServers(ctx, group)
		for index, server := range probes {
			if errs[index] == nil {
				i.checkOrigins(group.Name, group.Attachment.Addresses[index], server, primary)
			}
		}
		return i.checkPatroni(ctx, conn, group)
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
		i.addProblem(group.Name, fmt.Sprintf("role %q could no longer log in to a router", name),
			"list it with its password in the roles of --targets")
	}
	return err
}

// checkNoOtherMove refuses a server that another cluster's move uses. Slots and replication origins belong to a server, and have equal names.
func (i *Inspector) checkNoOtherMove(ctx context.Context, conn *pgx.Conn, shard string) error {
	rows, _ := conn.Query(ctx, "SELECT DISTINCT database::text FROM pg_replication_slots WHERE slot_name ^@ $1 AND database <> current_database()",
		spareslot.StreamPrefix)
	databases, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, database := range databases {
		i.addProblem(shard, fmt.Sprintf("database %q of the same server has the replication slot of another move", database),
			"retire or abort that move first")
	}
	return err
}

func (i *Inspector) checkPatroni(ctx context.Context, conn *pgx.Conn, group *shardmap.Group) error {
	problems, err := spareslot.CheckPatroni(ctx, conn, len(group.Attachment.Addresses) > 1)
	i.addProblems(group.Name, problems)
	return err
}

// checkTarget creates the schema in a transaction that it rolls back, which finds every
// missing role, extension and privilege, and compares the result with the sources.
func (i *Inspector) checkTarget(ctx context.Context, conn *pgx.Conn, shard string, expected expectedShard) error {
	objects, err := introspect.QueryCatalog(ctx, conn, `SELECT formatted_name FROM application_relation
		UNION ALL SELECT 'schema pgrekey' WHERE to_regnamespace('pgrekey') IS NOT NULL LIMIT 1`, pgx.RowTo[string])
	if err != nil || len(objects) > 0 {
		i.addProblem(shard, fmt.Sprintf("the database is not empty: it has %v", objects), "use a new database")
		return err
	}
	err = schemacopy.TryCreation(ctx, conn, expected.schema, func() error {
		for _, list := range []func(context.Context, *pgx.Conn) ([]refusal.Problem, error){
			preflight.ListMissingPrivileges, preflight.ListUnsupported,
		} {
			problems, err := list(ctx, conn)
			if err != nil {
				return err
			}
			i.addProblems(shard, problems)
		}
		description, err := drift.ReadDescription(ctx, conn, expected.options)
		if err == nil {
			differences := drift.CompareShards(expected.sources, []drift.Shard{{Name: "the target", Description: description}})
			i.addProblems(shard, preflight.ConvertDifferences(differences))
		}
		return err
	})
	if postgres.GetSQLState(err) != "" {
		i.addProblem(shard, "the schema cannot be created: "+err.Error(),
			"create the roles and extensions of the current shards, and grant the administrator the roles that own the database and its objects; "+
				"if a superuser owns that object, give it to such a role on the current shards with ALTER ... OWNER TO")
		return nil
	}
	return err
}
