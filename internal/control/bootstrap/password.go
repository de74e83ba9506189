package bootstrap

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// verifiersQuery returns the statements that set the stored password verifier of each role.
const verifiersQuery = `
SELECT coalesce(string_agg(format('ALTER ROLE %I PASSWORD %L;', rolname, rolpassword), ''), '')
FROM pg_catalog.pg_authid WHERE rolpassword IS NOT NULL`

// copyPasswordVerifiers gives all shards the verifiers of the first. Each server chooses its own salt for
// a clear-text password in the schema file, and a router can use a client's SCRAM key only with one verifier.
func (s *Session) copyPasswordVerifiers(ctx context.Context, shards []string) error {
	var statements string
	err := s.runOnShards(ctx, shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string, _ int) error {
		return conn.QueryRow(ctx, verifiersQuery).Scan(&statements)
	})
	if err != nil {
		return fmt.Errorf("read the password verifiers of shard %s: %w", shards[0], err)
	}
	return s.runOnShards(ctx, shards[1:], func(ctx context.Context, conn *pgx.Conn, address string, _ int) error {
		err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, postgres.SuppressStatementLogSQL); err != nil {
				return err
			}
			_, err := tx.Exec(ctx, statements)
			return err
		})
		if err != nil {
			return fmt.Errorf("set the password verifiers on %s: %w", address, err)
		}
		return nil
	})
}
