package reader

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/rowidentity"
)

// createPublication makes the WAL identify the rows of every table, then
// publishes the tables. In the other order the application's updates could fail.
func createPublication(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)",
		change.PublicationName).Scan(&exists); err != nil || exists {
		return err
	}
	if _, err := conn.Exec(ctx, "CREATE TABLE IF NOT EXISTS pgrekey.original_identity (table_name text PRIMARY KEY, clause text NOT NULL);"+
		postgres.ProtectionSQL); err != nil {
		return err
	}
	// A new shard's schema is complete when its reader first runs.
	if _, err := drift.RecordDigests(ctx, conn, drift.ScopeSchema); err != nil {
		return err
	}
	tableNames := make([]string, len(schema.Tables))
	for _, table := range schema.Tables {
		err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, rowidentity.FormatInstallation(table))
			return err
		})
		if err != nil {
			return fmt.Errorf("set the replica identity of table %s: %w", table.QuotedName, err)
		}
		tableNames[table.Index] = "ONLY " + table.QuotedName
	}
	return postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		tables := strings.Join(tableNames, ", ")
		statement := "CREATE PUBLICATION " + change.PublicationName + " FOR TABLE " + tables
		if postgres.GetMajorVersion(conn.PgConn()) >= 18 {
			// Under REPLICA IDENTITY FULL, updates fail if a generated column is unpublished.
			statement += " WITH (publish_generated_columns = stored)"
		}
		if _, err := tx.Exec(ctx, statement); err != nil {
			return err
		}
		_, err := drift.RecordDigests(ctx, conn, drift.ScopeStream)
		return err
	})
}

// dropIdentityIndex drops the index that a move of format version 1 has built, if there is one.
// If a foreign key or a partitioned index has come to depend on it, it becomes an index of the application.
func dropIdentityIndex(ctx context.Context, conn *pgx.Conn, table *change.Table) error {
	const codeDependentObjects = "2BP01"
	digest := sqltext.DigestName(table.QuotedName)
	name := pgx.Identifier{table.Schema, "pgrekey_identity_" + digest}.Sanitize()
	err := postgres.ExecuteConcurrentDDL(ctx, conn, "DROP INDEX CONCURRENTLY IF EXISTS "+name)
	if postgres.GetSQLState(err) == codeDependentObjects {
		_, err = conn.Exec(ctx, "ALTER INDEX "+name+" RENAME TO "+pgx.Identifier{"former_identity_" + digest}.Sanitize())
	}
	return err
}

// RemoveStream drops the shard's slots and publication, and restores the replica
// identities. It is idempotent. The shard's Reader must have stopped.
func RemoveStream(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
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
	_, err = conn.Exec(ctx, "DROP TABLE IF EXISTS pgrekey.original_identity, pgrekey.outgoing_generation, pgrekey.spool")
	return err
}

// dropPublication empties the publication, and drops it when no statement can still refer to it. DROP PUBLICATION
// locks no table, and an update that has read the ID of its table's publication fails if the publication is then gone.
func dropPublication(ctx context.Context, conn *pgx.Conn) error {
	err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		var tableNames *string
		err := tx.QueryRow(ctx, `SELECT string_agg('ONLY ' || prrelid::regclass::text, ', ')
			FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE pubname = $1`,
			change.PublicationName).Scan(&tableNames)
		if err != nil || tableNames == nil {
			return err
		}
		_, err = tx.Exec(ctx, "ALTER PUBLICATION "+change.PublicationName+" DROP TABLE "+*tableNames)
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
		if _, err := tx.Exec(ctx, rowidentity.FormatTriggerRemoval(table)); err != nil {
			return err
		}
		var clause string
		err := tx.QueryRow(ctx, "DELETE FROM pgrekey.original_identity WHERE table_name = $1 RETURNING clause", table.QuotedName).Scan(&clause)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		_, err = tx.Exec(ctx, postgres.FormatIdentityChange(table.QuotedName, clause))
		return err
	})
	if err != nil {
		return err
	}
	return dropIdentityIndex(ctx, conn, table)
}
