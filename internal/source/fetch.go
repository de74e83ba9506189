package source

import (
	"context"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/jackc/pglogrepl"
	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/fence"
)

// rowFetcher holds the connection of FetchRow and EmitBarrier, which most Readers never open.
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
		f.conn, err = pgx.ConnectConfig(ctx, config)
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

// FetchRow returns an encoded insert of the current version of the row that an
// encoded change identifies, or nil if the row no longer exists. The version may
// be newer than the stream's position; the changes in between then apply harmlessly.
func (r *Reader) FetchRow(ctx context.Context, encoded []byte) ([]byte, error) {
	row, err := r.Schema.Decode(encoded)
	if err != nil {
		return nil, err
	}
	f := &r.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.connect(ctx, r.Config); err != nil {
		return nil, err
	}
	table, binaryFormat := r.Schema.Tables[row.TableIndex], []int16{pgx.BinaryFormatCode}
	query := fmt.Sprintf("SELECT %s FROM ONLY %s WHERE %s", table.FormatColumnList(), table.QuotedName, table.FormatIdentityCondition(table.QuotedName))
	result := f.conn.PgConn().ExecParams(ctx, query, table.ListIdentityValues(row.Values), nil, binaryFormat, binaryFormat).Read()
	if result.Err != nil {
		return nil, result.Err
	}
	// Absence is an answer too, and must also survive a failover.
	if _, err := fence.EmitBarrier(ctx, f.conn); err != nil || len(result.Rows) == 0 {
		return nil, err
	}
	row.Kind = change.KindInsert
	for columnIndex, data := range result.Rows[0] {
		row.Values[columnIndex] = change.Value{Data: data, IsPresent: true}
	}
	return row.Encode(), nil
}
