package applier

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// tablesPerTransaction bounds the locks of one transaction. Creating or dropping a parked table takes about seven.
const tablesPerTransaction = 100

// createParkedTables replaces the tables of an interrupted call, which are empty because the shard is not prepared.
func createParkedTables(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	for tables := range slices.Chunk(schema.Tables, tablesPerTransaction) {
		var statements []string
		for _, table := range tables {
			statements = append(statements, "DROP TABLE IF EXISTS "+table.FormatParkedName(), table.FormatParkedDefinition())
		}
		err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
			if isPrepared, err := IsPrepared(ctx, conn); err != nil || isPrepared {
				return err
			}
			_, err := tx.Exec(ctx, strings.Join(append(statements, postgres.RestrictedGrantsSQL), ";\n"))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// dropTables drops the tables with the quoted names tableNames, in that order.
func dropTables(ctx context.Context, conn *pgx.Conn, tableNames []string) error {
	for names := range slices.Chunk(tableNames, tablesPerTransaction) {
		if _, err := conn.Exec(ctx, "DROP TABLE IF EXISTS "+strings.Join(names, ", ")); err != nil {
			return err
		}
	}
	return nil
}
