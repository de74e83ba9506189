package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// updateTargetPasswords gives the managed shards of a running move the passwords of the request,
// and removes those of the roles that it no longer lists. Those shards decide on logins once the move has ended.
func (a *attachment) updateTargetPasswords(ctx context.Context, stored *shardmap.State) error {
	move, roles := stored.Map.Move, a.request.Servers.Roles
	if move == nil || stored.IsAttached(move.Target) || slices.Equal(roles, stored.Map.Roles) ||
		move.Phase == shardmap.PhaseAborting || move.Phase == shardmap.PhaseAborted {
		return nil
	}
	if move.Phase == shardmap.PhaseProvisioning || move.Phase == shardmap.PhasePreparing {
		return errors.New("the roles cannot change while a move creates its shards; repeat the command once it is copying, or abort it")
	}
	credentials, passwords := a.Connector.GetCredentials(), map[string]string{}
	for _, role := range stored.Map.Roles {
		passwords[role.Name] = "NULL"
	}
	for _, role := range roles {
		verifier, err := postgres.BuildVerifier(credentials, role.Name, role.Password)
		if err != nil {
			return err
		}
		passwords[role.Name] = sqltext.QuoteLiteral(verifier)
	}
	delete(passwords, credentials.AdministratorUser)
	primaries := a.openPrimaries(stored, stored.Map.Database)
	return primaries.RunOnAllShards(ctx, move.Target.Shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return setPasswords(ctx, conn, passwords) })
	})
}

// setPasswords takes an SQL value for each role. It skips a role that was created during the move, which the cutover reports.
func setPasswords(ctx context.Context, conn *pgx.Conn, passwords map[string]string) error {
	if _, err := conn.Exec(ctx, postgres.SuppressStatementLogSQL); err != nil {
		return err
	}
	rows, _ := conn.Query(ctx, "SELECT rolname::text FROM pg_roles")
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, name := range names {
		if password, isListed := passwords[name]; isListed {
			if _, err := conn.Exec(ctx, "ALTER ROLE "+sqltext.QuoteIdentifier(name)+" PASSWORD "+password); err != nil {
				return fmt.Errorf("set the password of role %q: %w", name, err)
			}
		}
	}
	return nil
}
