package fence

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Deparsing locks tables, and gives a restored object another text than its original. So each shard records the SQL of its
// objects with a hash of their catalog rows, and the SQL stands for an object until the shard's own rows change.
// Shards whose objects are proved equal record the same SQL. See journal/decisions/recorded-sql.md.

//go:embed recordedsql.sql
var recordedSQLSQL string

// runWithoutStandbys runs statement, and returns the result of ReadSQLHash. A lost record is written again, so the commit waits for no standby.
func runWithoutStandbys(ctx context.Context, conn *pgx.Conn, statement string, arguments ...any) (hash string, err error) {
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.set_config('synchronous_commit', 'local', true)")
	batch.Queue(statement, arguments...)
	batch.Queue("SELECT pgrekey.hash_recorded_sql()").QueryRow(func(row pgx.Row) error { return row.Scan(&hash) })
	if err := conn.SendBatch(ctx, batch).Close(); err != nil {
		return "", fmt.Errorf("record the SQL of the objects: %w", err)
	}
	return hash, nil
}

// RecordSQL records the SQL of the new and changed objects, and returns the result of ReadSQLHash. It waits for no table lock.
func RecordSQL(ctx context.Context, conn *pgx.Conn) (hash string, err error) {
	return runWithoutStandbys(ctx, conn, "SELECT pgrekey.record_sql()")
}

// ReadSQLHash returns a value that changes with the recorded SQL. It is empty before the upgrade of an earlier format.
func ReadSQLHash(ctx context.Context, conn *pgx.Conn) (hash string, err error) {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT to_regproc('pgrekey.hash_recorded_sql') IS NOT NULL").Scan(&exists); err != nil || !exists {
		return "", err
	}
	err = conn.QueryRow(ctx, "SELECT pgrekey.hash_recorded_sql()").Scan(&hash)
	return hash, err
}

type shardFunc = func(ctx context.Context, conn *pgx.Conn, shard string) error

// SQLAlignment makes shards record the same SQL for equal objects.
type SQLAlignment struct {
	Shards []string
	// RunOnPrimaries calls run with the administrator's connection to each of shards.
	RunOnPrimaries func(ctx context.Context, shards []string, run shardFunc) error
	// CheckCopy, unless nil, fails unless a shard's objects are still those of one dump and of the same later migrations.
	// Without it, two objects are equal if they had the same SQL and have since seen the same renames.
	CheckCopy func(ctx context.Context, conn *pgx.Conn) error
	// alignedHashes has the hashes after the last alignment. Shards can keep differing, as in an exempted constraint.
	alignedHashes []string
}

// AlignShards calls RecordSQL on the shards, and gives them the SQL of the first one.
func (a *SQLAlignment) AlignShards(ctx context.Context) error {
	shards := a.Shards
	hashes := make([]string, len(shards))
	err := a.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		hashes[slices.Index(shards, shard)], err = RecordSQL(ctx, conn)
		return err
	})
	if err != nil || slices.Min(hashes) == slices.Max(hashes) || slices.Equal(hashes, a.alignedHashes) {
		return err
	}
	// Each check follows the records that it vouches for.
	runIfChecked := func(shards []string, run shardFunc) error {
		return a.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
			if a.CheckCopy != nil {
				if err := a.CheckCopy(ctx, conn); err != nil {
					return err
				}
			}
			return run(ctx, conn, shard)
		})
	}
	var exported string
	err = runIfChecked(shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return conn.QueryRow(ctx, "SELECT pgrekey.export_sql()::text").Scan(&exported)
	})
	if err != nil {
		return err
	}
	err = runIfChecked(shards, func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		hashes[slices.Index(shards, shard)], err = runWithoutStandbys(ctx, conn, "SELECT pgrekey.adopt_sql($1::text::jsonb, $2)", exported, a.CheckCopy != nil)
		return err
	})
	if err == nil {
		a.alignedHashes = hashes
	}
	return err
}
