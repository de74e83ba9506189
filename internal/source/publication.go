package source

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/drift"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// identityStatus is the replica identity of a table, relative to the columns that a move needs.
type identityStatus struct {
	// clause restores the present identity in ALTER TABLE ... REPLICA IDENTITY.
	clause string
	// isSufficient is true if the log already has the needed columns for every delete and key change.
	isSufficient bool
	// usableIndex is the quoted name of an index that could be the identity, or nil.
	usableIndex *string
}

// createPublication gives every table a sufficient replica identity, then
// publishes the tables. In the other order the application's updates could fail.
func createPublication(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)", change.PublicationName).Scan(&exists); err != nil || exists {
		return err
	}
	if _, err := conn.Exec(ctx, "CREATE TABLE IF NOT EXISTS pgrekey.original_identity (table_name text PRIMARY KEY, clause text NOT NULL)"); err != nil {
		return err
	}
	// A new shard's schema is complete when its reader first runs.
	if _, err := drift.Record(ctx, conn, drift.ScopeSchema); err != nil {
		return err
	}
	tableNames := make([]string, len(schema.Tables))
	for _, table := range schema.Tables {
		if err := setReplicaIdentity(ctx, conn, table); err != nil {
			return fmt.Errorf("set the replica identity of table %s: %w", table.QuotedName, err)
		}
		tableNames[table.Index] = "ONLY " + table.QuotedName
	}
	return postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		tables := strings.Join(tableNames, ", ")
		statement := postgres.FormatVacuumExclusion(tables) + "CREATE PUBLICATION " + change.PublicationName + " FOR TABLE " + tables
		if postgres.GetMajorVersion(conn.PgConn()) >= 18 {
			// Under REPLICA IDENTITY FULL, updates fail if a generated column is unpublished.
			statement += " WITH (publish_generated_columns = stored)"
		}
		if _, err := tx.Exec(ctx, statement); err != nil {
			return err
		}
		_, err := drift.Record(ctx, conn, drift.ScopeStream)
		return err
	})
}

// setReplicaIdentity prefers an existing index, then a new one, then FULL, which writes the most WAL.
func setReplicaIdentity(ctx context.Context, conn *pgx.Conn, table *change.Table) error {
	var status identityStatus
	err := conn.QueryRow(ctx, change.IdentityStatusQuery, table.QuotedName, table.ListIdentityNames()).Scan(&status.clause, &status.isSufficient, &status.usableIndex)
	if err != nil || status.isSufficient {
		return err
	}
	clause := "FULL"
	if status.usableIndex != nil {
		clause = "USING INDEX " + *status.usableIndex
	} else if !table.NeedsFullIdentity(table.ListIdentityNames()) {
		// An interrupted build leaves an invalid index of this name.
		if err := dropIdentityIndex(ctx, conn, table); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, fmt.Sprintf("CREATE UNIQUE INDEX CONCURRENTLY %s ON %s (%s)",
			table.FormatIdentityIndexName(), table.QuotedName, postgres.FormatColumnList("", table.ListIdentityNames())))
		if err != nil {
			return err
		}
		clause = "USING INDEX " + table.FormatIdentityIndexName()
	}
	return postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "INSERT INTO pgrekey.original_identity VALUES ($1, $2) ON CONFLICT DO NOTHING", table.QuotedName, status.clause); err != nil {
			return err
		}
		return changeIdentity(ctx, tx, table, clause)
	})
}

func changeIdentity(ctx context.Context, tx pgx.Tx, table *change.Table, clause string) error {
	_, err := tx.Exec(ctx, postgres.FormatVacuumExclusion("ONLY "+table.QuotedName)+table.FormatIdentityChange(clause))
	return err
}

func dropIdentityIndex(ctx context.Context, conn *pgx.Conn, table *change.Table) error {
	_, err := conn.Exec(ctx, "DROP INDEX CONCURRENTLY IF EXISTS "+pgx.Identifier{table.Schema, table.FormatIdentityIndexName()}.Sanitize())
	return err
}

// Remove drops the shard's slots and publication, and restores the replica
// identities. It is idempotent. The shard's Reader must have stopped.
func Remove(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	if err := dropSlots(ctx, conn, schema); err != nil {
		return err
	}
	var hasOriginalIdentities bool
	err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.original_identity') IS NOT NULL").Scan(&hasOriginalIdentities)
	if err != nil || !hasOriginalIdentities {
		return err
	}
	if err := dropPublication(ctx, conn); err != nil {
		return fmt.Errorf("drop the publication: %w", err)
	}
	for _, table := range schema.Tables {
		if err := restoreReplicaIdentity(ctx, conn, table); err != nil {
			return fmt.Errorf("restore the replica identity of table %s: %w", table.QuotedName, err)
		}
	}
	_, err = conn.Exec(ctx, "DROP TABLE pgrekey.original_identity")
	return err
}

// dropPublication empties the publication, and drops it when no statement can still refer to it. DROP PUBLICATION
// locks no table, and an update that has read the ID of its table's publication fails if the publication is then gone.
func dropPublication(ctx context.Context, conn *pgx.Conn) error {
	err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		var tableNames *string
		err := tx.QueryRow(ctx, `SELECT string_agg('ONLY ' || prrelid::regclass::text, ', ')
			FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE pubname = $1`, change.PublicationName).Scan(&tableNames)
		if err != nil || tableNames == nil {
			return err
		}
		_, err = tx.Exec(ctx, postgres.FormatVacuumExclusion(*tableNames)+"ALTER PUBLICATION "+change.PublicationName+" DROP TABLE "+*tableNames)
		return err
	})
	if err != nil {
		return err
	}
	if err := postgres.WaitForWriters(ctx, conn); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "DROP PUBLICATION IF EXISTS "+change.PublicationName)
	return err
}

func restoreReplicaIdentity(ctx context.Context, conn *pgx.Conn, table *change.Table) error {
	err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		var clause string
		err := tx.QueryRow(ctx, "DELETE FROM pgrekey.original_identity WHERE table_name = $1 RETURNING clause", table.QuotedName).Scan(&clause)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		return changeIdentity(ctx, tx, table, clause)
	})
	if err != nil {
		return err
	}
	return dropIdentityIndex(ctx, conn, table)
}
