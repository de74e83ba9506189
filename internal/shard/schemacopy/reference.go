package schemacopy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

// copyBufferBytes merges the one-row messages of COPY TO into large messages of COPY FROM.
const copyBufferBytes = 64 << 10

const insertBatchRowCount = 256

// CopyReferenceTables replaces the rows of the reference tables among tables on target with those of source, in one transaction.
// Each chunk of source has its own snapshot, so concurrent writes need ReferenceChanges.
// No ordinary trigger or foreign key action fires. Neither connection may be in a transaction.
func CopyReferenceTables(ctx context.Context, source, target *pgx.Conn, tables []catalog.Table) error {
	return pgx.BeginTxFunc(ctx, target, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error {
		if _, err := target.Exec(ctx, "SET LOCAL session_replication_role = replica"); err != nil {
			return err
		}
		for _, table := range tables {
			if !table.IsReference || table.IsPartitioned {
				continue
			}
			if err := replaceRows(ctx, source, target, &table); err != nil {
				failedWrite := &exemption.WriteError{TableNames: []string{table.FormatName()}, Err: err}
				return fmt.Errorf("copy reference table %s: %w", table.FormatName(), failedWrite)
			}
		}
		return nil
	})
}

func replaceRows(ctx context.Context, source, target *pgx.Conn, table *catalog.Table) error {
	tableName := table.FormatName()
	// The lock makes a concurrent caller's DELETE see this caller's rows. TRUNCATE would be refused for a referenced table.
	if _, err := target.Exec(ctx, "LOCK TABLE "+tableName+" IN EXCLUSIVE MODE; DELETE FROM "+tableName); err != nil {
		return err
	}
	storage, err := postgres.ReadTableStorage(ctx, source, tableName)
	if err == nil {
		err = copyChunks(ctx, source, target, &change.Table{QuotedName: tableName, Columns: table.ListStoredColumns()})
	}
	if err != nil {
		return err
	}
	finalStorage, err := postgres.ReadTableStorage(ctx, source, tableName)
	if err == nil && finalStorage.FileNode != storage.FileNode {
		return errors.New("the table was rewritten during its copy")
	}
	return err
}

func copyChunks(ctx context.Context, source, target *pgx.Conn, table *change.Table) error {
	copyChunk := copyRows
	if table.HasTextColumn() {
		copyChunk = insertRows
	}
	query := "SELECT " + table.FormatSelectList() + " FROM " + table.QuotedName
	conditions, err := postgres.ListChunkConditions(ctx, source, table.QuotedName)
	for index := 0; index < len(conditions) && err == nil; index++ {
		chunkCtx, cancel := context.WithTimeout(ctx, postgres.ChunkTimeout)
		err = copyChunk(chunkCtx, source, target, table, query+" WHERE "+conditions[index])
		cancel()
	}
	return err
}

// insertRows is copyRows for a table whose columns need different formats, which COPY does not allow.
func insertRows(ctx context.Context, source, target *pgx.Conn, table *change.Table, query string) error {
	if _, err := target.PgConn().Prepare(ctx, "", table.FormatInsert(table.QuotedName), nil); err != nil {
		return err
	}
	rows, _ := source.Query(ctx, query, pgx.QueryResultFormats{pgx.BinaryFormatCode})
	defer rows.Close()
	values := make([]change.Value, len(table.Columns))
	table.SetSelectedFormats(values)
	for rowCount := insertBatchRowCount; rowCount == insertBatchRowCount; {
		var batch pgconn.Batch
		for rowCount = 0; rowCount < insertBatchRowCount && rows.Next(); rowCount++ {
			for columnIndex, data := range rows.RawValues() {
				values[columnIndex].Data = data
			}
			parameters, formatCodes := change.BindValues(values)
			batch.ExecPrepared("", parameters, formatCodes, nil)
		}
		if err := target.PgConn().ExecBatch(ctx, &batch).Close(); err != nil {
			return err
		}
	}
	return rows.Err()
}

func copyRows(ctx context.Context, source, target *pgx.Conn, table *change.Table, query string) error {
	reader, writer := io.Pipe()
	var tasks errgroup.Group
	tasks.Go(func() error {
		buffer := bufio.NewWriterSize(writer, copyBufferBytes)
		_, err := source.PgConn().CopyTo(ctx, buffer, "COPY ("+query+") TO STDOUT (FORMAT binary)")
		if err == nil {
			err = buffer.Flush()
		}
		writer.CloseWithError(err)
		return err
	})
	tasks.Go(func() error {
		_, err := target.PgConn().CopyFrom(ctx, reader, "COPY "+table.QuotedName+" FROM STDIN (FORMAT binary)")
		reader.CloseWithError(err)
		return err
	})
	return tasks.Wait()
}
