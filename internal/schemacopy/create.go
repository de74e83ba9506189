package schemacopy

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// createPreamble has the settings that pg_dump's output assumes, keeps password
// verifiers out of the server's log, and serializes concurrent callers.
const createPreamble = `
SET LOCAL standard_conforming_strings = on;
SET LOCAL check_function_bodies = off;
SET LOCAL xmloption = content;
SET LOCAL client_min_messages = warning;
SET LOCAL log_statement = none;
SET LOCAL log_min_duration_statement = -1;
SET LOCAL log_min_error_statement = panic;
SELECT pg_advisory_xact_lock(hashtextextended('pgrekey.schemacopy', 0))`

// CreateTables creates the roles and every object but those of schema.PostData in
// the empty database on the server at targetAddress, in one transaction. It does
// nothing if the database has an application relation, which after that transaction
// means that an earlier call committed.
func CreateTables(ctx context.Context, connector *postgres.Connector, targetAddress, database string, schema *Schema) error {
	conn, err := connector.Connect(ctx, targetAddress, database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	err = postgres.ExecuteDurably(conn.PgConn(), func() error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted, AccessMode: pgx.ReadWrite},
			func(pgx.Tx) error { return createObjects(ctx, conn, schema) })
	})
	if err != nil {
		return fmt.Errorf("create the schema on %s: %w", targetAddress, err)
	}
	return nil
}

func createObjects(ctx context.Context, conn *pgx.Conn, schema *Schema) error {
	if _, err := conn.Exec(ctx, createPreamble); err != nil {
		return err
	}
	relations, err := catalog.Query(ctx, conn, "SELECT formatted_name FROM application_relation LIMIT 1", pgx.RowTo[string])
	if err != nil || len(relations) > 0 {
		return err
	}
	var roleCreation string
	err = conn.QueryRow(ctx, `SELECT coalesce(string_agg('CREATE ROLE ' || role_name || ';', ''), '')
		FROM unnest($1::text[]) AS role_name WHERE to_regrole(role_name) IS NULL`, schema.roleNames).Scan(&roleCreation)
	if err != nil {
		return err
	}
	if err := conn.PgConn().Exec(ctx, roleCreation+schema.roleScript).Close(); err != nil {
		return fmt.Errorf("copy the roles: %w", err)
	}
	return conn.PgConn().Exec(ctx, schema.preDataScript).Close()
}
