package applier

import (
	"context"
	_ "embed"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

//go:embed schema.sql
var schemaSQL string

// DeferredDDL has the statements that complete a new shard's schema after the backfill.
type DeferredDDL struct {
	// Indexes run when every source's rows are loaded.
	Indexes []string
	// Others, such as foreign keys, run when the inbox has been drained. The scan for lookup entries follows them.
	Others []string
}

// IsPrepared reports whether Prepare has committed on the shard.
func IsPrepared(ctx context.Context, conn *pgx.Conn) (isPrepared bool, err error) {
	err = conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.stream') IS NOT NULL").Scan(&isPrepared)
	return isPrepared, err
}

// PrepareShard creates the state of the shard's applier. It is idempotent. ddl is nil
// for an old shard, whose schema is complete.
func PrepareShard(ctx context.Context, conn *pgx.Conn, schema *change.Schema, ddl *DeferredDDL) error {
	if isPrepared, err := IsPrepared(ctx, conn); err != nil || isPrepared {
		return err
	}
	if err := createParkedTables(ctx, conn, schema); err != nil {
		return err
	}
	statements, tableNames := []string{schemaSQL}, []string{}
	for _, table := range schema.Tables {
		if rootName := table.GetRootName(); !slices.Contains(tableNames, rootName) {
			tableNames = append(tableNames, rootName)
		}
	}
	statements = append(statements, postgres.RestrictedGrantsSQL)
	return postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, strings.Join(statements, ";\n")); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "INSERT INTO pgrekey.stream (source) SELECT unnest($1::text[])", schema.PeerLayout.Shards)
		if err != nil || ddl == nil {
			return err
		}
		_, err = tx.Exec(ctx, `INSERT INTO pgrekey.pending_ddl SELECT ordinal, ordinal <= cardinality($1::text[]) + 1, statement
			FROM unnest($1::text[] || $2::text || $3::text[]) WITH ORDINALITY AS deferred (statement, ordinal)`,
			append([]string{}, ddl.Indexes...), "ANALYZE "+strings.Join(tableNames, ", "), ddl.Others)
		if err == nil && len(schema.OwnLayout.Lookups) > 0 && !schema.RangeLayout.IsPartial() { // Otherwise the rows have their entries.
			_, err = tx.Exec(ctx, "INSERT INTO pgrekey.pending_ddl SELECT max(ordinal) + 1, false, '', '{}' FROM pgrekey.pending_ddl")
		}
		return err
	})
}

// enableRowSecuritySQL runs the statements that format version 1 deferred until after the backfill. Repeating them there is harmless.
const enableRowSecuritySQL = `DO $$ DECLARE deferred text; BEGIN
	FOR deferred IN SELECT statement FROM pgrekey.pending_ddl WHERE statement ~ '^ALTER TABLE ([^\s"]|"[^"]*")+ ENABLE ROW LEVEL SECURITY;$' LOOP
		BEGIN EXECUTE deferred; EXCEPTION WHEN undefined_table THEN END;
	END LOOP; END $$`

// UpgradeSchema adds what schema.sql has gained since an earlier release prepared the shard. It is idempotent.
func UpgradeSchema(ctx context.Context, conn *pgx.Conn) error {
	if isPrepared, err := IsPrepared(ctx, conn); err != nil || !isPrepared {
		return err
	}
	_, err := conn.Exec(ctx, schemaSQL+";"+postgres.RestrictedGrantsSQL+";"+enableRowSecuritySQL)
	return err
}

// RemoveState drops what Prepare and the applier created. It is idempotent. The shard's Applier must have stopped.
func RemoveState(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	tableNames := []string{
		"pgrekey.stream", "pgrekey.copy_progress", "pgrekey.inbox", "pgrekey.pending_ddl", "pgrekey.verification", "pgrekey.digest_batch",
		"pgrekey.purge_progress", "pgrekey.divergent_range",
	}
	for _, table := range schema.Tables {
		tableNames = append(tableNames, table.FormatParkedName())
	}
	origins := append(listWorkerOrigins(), tailOrigin, loadOrigin, change.ParkingOrigin)
	if err := terminateSessions(ctx, conn, append(origins, adminSessionName)...); err != nil {
		return err
	}
	const dropSQL = "SELECT pg_replication_origin_drop(roname) FROM pg_replication_origin WHERE roname = ANY ($1)"
	if _, err := conn.Exec(ctx, dropSQL, origins); err != nil {
		return err
	}
	if err := exemption.RestoreConstraints(ctx, conn); err != nil {
		return err
	}
	return dropTables(ctx, conn, tableNames)
}
