package schemacopy

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/catalog"
)

// copyBufferBytes merges the one-row messages of COPY TO into large messages of COPY FROM.
const copyBufferBytes = 64 << 10

// CopyReferenceTables replaces the rows of the reference tables among tables on
// target with those in one snapshot of source, in one transaction. No ordinary
// trigger or foreign key action fires. Neither connection may be in a transaction.
func CopyReferenceTables(ctx context.Context, source, target *pgx.Conn, tables []catalog.Table) error {
	return pgx.BeginTxFunc(ctx, source, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(pgx.Tx) error {
		return pgx.BeginTxFunc(ctx, target, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error {
			if _, err := target.Exec(ctx, "SET LOCAL session_replication_role = replica"); err != nil {
				return err
			}
			for _, table := range tables {
				if !table.IsReference || table.IsPartitioned {
					continue
				}
				if err := replaceRows(ctx, source, target, table.FormatName()); err != nil {
					return fmt.Errorf("copy reference table %s: %w", table.FormatName(), err)
				}
			}
			return nil
		})
	})
}

func replaceRows(ctx context.Context, source, target *pgx.Conn, tableName string) error {
	// The lock makes a concurrent caller's DELETE see this caller's rows. TRUNCATE would be refused for a referenced table.
	if _, err := target.Exec(ctx, "LOCK TABLE "+tableName+" IN EXCLUSIVE MODE; DELETE FROM "+tableName); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	var tasks errgroup.Group
	tasks.Go(func() error {
		buffer := bufio.NewWriterSize(writer, copyBufferBytes)
		_, err := source.PgConn().CopyTo(ctx, buffer, "COPY "+tableName+" TO STDOUT (FORMAT binary)")
		if err == nil {
			err = buffer.Flush()
		}
		writer.CloseWithError(err)
		return err
	})
	tasks.Go(func() error {
		_, err := target.PgConn().CopyFrom(ctx, reader, "COPY "+tableName+" FROM STDIN (FORMAT binary)")
		reader.CloseWithError(err)
		return err
	})
	return tasks.Wait()
}
