package schemacopy

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// createPreamble has the settings that pg_dump's output assumes, and serializes concurrent callers.
const createPreamble = `
SET LOCAL standard_conforming_strings = on;
SET LOCAL check_function_bodies = off;
SET LOCAL xmloption = content;
SET LOCAL client_min_messages = warning;
SELECT pg_advisory_xact_lock(hashtextextended('pgrekey.schemacopy', 0))`

var (
	// serverObjectPattern matches the statements about what the operator of an attached server has set up,
	// the grants to a role that it lacks, and the settings, which copySettings handles.
	serverObjectPattern = regexp.MustCompile(`^(ALTER (ROLE ` + namePattern + ` IN )?DATABASE ` + namePattern + ` (SET|OWNER TO) |` +
		`COMMENT ON DATABASE |(GRANT|REVOKE) [A-Z, ]+ ON (FUNCTION|TABLE) pg_catalog\.|GRANT .* TO ` + postgres.RestrictedRole + `;$)`)
	// optionalStatementPattern matches those about a database or an extension, which the operator can have created as another role.
	optionalStatementPattern = regexp.MustCompile(`^((GRANT|REVOKE) [A-Z, ]+ ON DATABASE|COMMENT ON EXTENSION) `)
)

// CreateTables creates the roles and every object but those of schema.PostData in
// the empty database on the server at targetAddress, in transactions of
// entriesPerBatch objects. It continues an interrupted call, and does nothing after a complete one.
// On an attached server the roles must exist.
func CreateTables(ctx context.Context, connector *postgres.Connector, targetAddress, database string, schema *Schema) error {
	conn, err := connector.Connect(ctx, targetAddress, database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for isComplete := false; !isComplete && err == nil; {
		err = postgres.ExecuteDurably(conn.PgConn(), func() error {
			return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted, AccessMode: pgx.ReadWrite}, func(pgx.Tx) (err error) {
				isComplete, err = createNextBatch(ctx, conn, schema, connector.IsAttached())
				return err
			})
		})
	}
	if err != nil {
		return fmt.Errorf("create the schema on %s: %w", targetAddress, err)
	}
	return nil
}

// TryCreation creates all of schema in the empty database of conn, which is on an attached server, calls inspect, and rolls back.
func TryCreation(ctx context.Context, conn *pgx.Conn, schema *Schema, inspect func() error) error {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // The server also rolls back if the connection has failed.
	for isComplete := false; !isComplete; {
		if isComplete, err = createNextBatch(ctx, conn, schema, true); err != nil {
			return err
		}
	}
	for _, statement := range schema.PostData {
		if err := conn.PgConn().Exec(ctx, statement.SQL).Close(); err != nil {
			return fmt.Errorf("%s: %w", statement.object, err)
		}
	}
	return inspect()
}

// executeScript prefixes an error with the last value that script has selected, which formatAttachedScript makes the failed object.
func executeScript(ctx context.Context, conn *pgx.Conn, script string) error {
	results, err := conn.PgConn().Exec(ctx, script).ReadAll()
	for _, result := range slices.Backward(results) {
		if err != nil && len(result.Rows) > 0 {
			return fmt.Errorf("%s: %w", result.Rows[0][0], err)
		}
	}
	return err
}

func formatAttachedScript(entries []Entry) string {
	var lines []string
	for _, entry := range entries {
		lines = append(lines, "SELECT "+sqltext.QuoteLiteral(entry.describeObject())+";")
		if restrictedTypePattern.MatchString(entry.Header) && postgres.HasImplicitOperator(entry.FormatSQL()) {
			lines = append(lines, formatAdministratorScript(entry))
		} else {
			lines = append(lines, entry.Lines...)
		}
	}
	lines = slices.DeleteFunc(lines, serverObjectPattern.MatchString)
	for index, line := range lines {
		if optionalStatementPattern.MatchString(line) { // drift.CompareShards reports a skipped grant if the application uses its role.
			lines[index] = "DO " + sqltext.QuoteLiteral("BEGIN "+line+" EXCEPTION WHEN insufficient_privilege OR undefined_object THEN END") + ";"
		}
	}
	return strings.Join(lines, "\n")
}

func createRoles(ctx context.Context, conn *pgx.Conn, schema *Schema) error {
	if _, err := conn.Exec(ctx, postgres.SuppressStatementLogSQL); err != nil {
		return err
	}
	var roleCreation string
	err := conn.QueryRow(ctx, `SELECT coalesce(string_agg('CREATE ROLE ' || role_name || ';', ''), '')
		FROM unnest($1::text[]) AS role_name WHERE to_regrole(role_name) IS NULL`, schema.roleNames).Scan(&roleCreation)
	if err != nil {
		return err
	}
	if err := conn.PgConn().Exec(ctx, roleCreation+strings.Join(schema.roleStatements, "\n")).Close(); err != nil {
		return fmt.Errorf("copy the roles: %w", err)
	}
	return nil
}
