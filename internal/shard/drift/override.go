package drift

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// overrideSchemaSQL creates the table of the constraints that a move has replaced, on this shard only, with equivalent ones.
// Its rows outlive the move, because PostgreSQL can deparse a restored constraint differently, and that can remain NOT VALID.
const overrideSchemaSQL = `CREATE TABLE IF NOT EXISTS pgrekey.digest_override (
    constraint_oid oid NOT NULL, actual_digest text NOT NULL, original_digest text NOT NULL);
GRANT SELECT ON pgrekey.digest_override TO PUBLIC`

// OverrideDefinition gives the constraint with constraintOID, and its copies
// on partitions, the digest of originalDefinition until its definition changes.
func OverrideDefinition(ctx context.Context, conn *pgx.Conn, constraintOID uint32, originalDefinition string) error {
	if _, err := conn.Exec(ctx, overrideSchemaSQL+";"+postgres.ProtectionSQL); err != nil {
		return err
	}
	// The copy on a new partition is validated, whatever the constraint is.
	_, err := conn.Exec(ctx, `INSERT INTO pgrekey.digest_override
		SELECT DISTINCT $1::oid, md5(regexp_replace(pg_get_constraintdef($1), pattern, '')), md5(regexp_replace($2, pattern, ''))
		FROM unnest(ARRAY['$', ' NOT VALID$']) AS pattern`, constraintOID, originalDefinition)
	return err
}

func applyOverrides(ctx context.Context, conn *pgx.Conn, digests Digests) error {
	var exists bool
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_catalog.pg_class
		WHERE relname = 'digest_override' AND relnamespace = pg_catalog.to_regnamespace('pgrekey'))`).Scan(&exists)
	if err != nil || !exists {
		return err
	}
	rows, _ := conn.Query(ctx, `SELECT 'constraint "' || conname || '" of ', actual_digest, original_digest
		FROM pgrekey.digest_override JOIN pg_catalog.pg_constraint ON oid = constraint_oid`)
	var objectPrefix, actualDigest, originalDigest string
	_, err = pgx.ForEachRow(rows, []any{&objectPrefix, &actualDigest, &originalDigest}, func() error {
		for object, digest := range digests {
			if digest == actualDigest && strings.HasPrefix(object, objectPrefix) {
				digests[object] = originalDigest
			}
		}
		return nil
	})
	return err
}
