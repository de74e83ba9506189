package source

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// rowFetcher holds the connection of FetchRows and EmitBarrier, which most Readers never open.
type rowFetcher struct {
	mutex    sync.Mutex
	conn     *pgx.Conn
	isClosed bool
}

func (f *rowFetcher) close(ctx context.Context) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed = true; f.conn != nil {
		_ = f.conn.Close(ctx) // The connection has no open transaction.
	}
}

// connect opens f.conn if necessary. The caller holds f.mutex.
func (f *rowFetcher) connect(ctx context.Context, config *pgx.ConnConfig) (err error) {
	if f.isClosed {
		return errNotRunning
	}
	if f.conn == nil || f.conn.IsClosed() {
		f.conn, err = pgx.ConnectConfig(ctx, postgres.BuildRestrictedConfig(config))
	}
	return err
}

// EmitBarrier is fence.EmitBarrier on the Reader's shard.
func (r *Reader) EmitBarrier(ctx context.Context) (pglogrepl.LSN, error) {
	f := &r.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.connect(ctx, r.Config); err != nil {
		return 0, err
	}
	return fence.EmitBarrier(ctx, f.conn)
}

// FetchRows returns, for each encoded change, an encoded insert of the current version of
// the row that it identifies, or nil if the row no longer exists. The version may
// be newer than the stream's position; the changes in between then apply harmlessly.
func (r *Reader) FetchRows(ctx context.Context, encodedChanges [][]byte) (encodedRows [][]byte, err error) {
	f := &r.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.connect(ctx, r.Config); err != nil {
		return nil, err
	}
	rows, batch, binaryFormat := make([]change.Change, len(encodedChanges)), &pgconn.Batch{}, []int16{pgx.BinaryFormatCode}
	isPrepared := map[int]bool{}
	for index, encoded := range encodedChanges {
		if rows[index], err = r.Schema.Decode(encoded); err != nil {
			return nil, err
		}
		table := r.Schema.Tables[rows[index].TableIndex]
		name := "fetch_" + strconv.Itoa(table.Index)
		if !isPrepared[table.Index] {
			query := fmt.Sprintf("SELECT %s FROM ONLY %s WHERE %s", table.FormatColumnList(), table.QuotedName, table.FormatIdentityCondition(table.QuotedName))
			if _, err := f.conn.Prepare(ctx, name, query); err != nil {
				return nil, err
			}
			isPrepared[table.Index] = true
		}
		batch.ExecPrepared(name, table.ListIdentityValues(rows[index].Values), binaryFormat, binaryFormat)
	}
	results, err := f.conn.PgConn().ExecBatch(ctx, batch).ReadAll()
	if err != nil {
		return nil, err
	}
	// Absence is an answer too, and must also survive a failover.
	if _, err := fence.EmitBarrier(ctx, f.conn); err != nil {
		return nil, err
	}
	encodedRows = make([][]byte, len(results))
	for index, result := range results {
		if row := &rows[index]; len(result.Rows) > 0 {
			for columnIndex, data := range result.Rows[0] {
				row.Values[columnIndex] = change.Value{Data: data, IsPresent: true}
			}
			row.Kind = change.KindInsert
			encodedRows[index] = row.Encode()
		}
	}
	return encodedRows, nil
}
