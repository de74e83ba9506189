package reader

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// maxReplyBytes ends the reply of FetchRows. A request is sized by earlier rows, and a message has a limit of 1 GiB.
const maxReplyBytes = 16 << 20

// FetchRows returns, for each encoded change of a non-empty prefix, an encoded insert of the current version of
// the row that it identifies, or nil if the row no longer exists. The version may
// be newer than the stream's position; the changes in between then apply harmlessly.
func (r *Reader) FetchRows(ctx context.Context, encodedChanges [][]byte) (encodedRows [][]byte, err error) {
	err = r.Servers.RunQuery(ctx, func(ctx context.Context, session *bulkread.Session) error {
		encodedRows, err = r.selectRows(ctx, session.Conn, encodedChanges)
		return err
	})
	return encodedRows, err
}

func (r *Reader) selectRows(ctx context.Context, conn *pgx.Conn, encodedChanges [][]byte) (encodedRows [][]byte, err error) {
	rows, batch, binaryFormat := make([]change.Change, len(encodedChanges)), &pgconn.Batch{}, []int16{pgx.BinaryFormatCode}
	isPrepared := map[int]bool{}
	for index, encoded := range encodedChanges {
		if rows[index], err = r.Schema.Decode(encoded); err != nil {
			return nil, err
		}
		table := r.Schema.Tables[rows[index].TableIndex]
		name := "fetch_" + strconv.Itoa(table.Index)
		if !isPrepared[table.Index] {
			query := fmt.Sprintf("SELECT %s FROM ONLY %s WHERE %s", table.FormatSelectList(), table.QuotedName,
				table.FormatIdentityCondition(table.QuotedName))
			if _, err := conn.Prepare(ctx, name, query); err != nil {
				return nil, err
			}
			isPrepared[table.Index] = true
		}
		parameters, formatCodes := change.BindValues(table.ListIdentityValues(rows[index].Values))
		batch.ExecPrepared(name, parameters, formatCodes, binaryFormat)
	}
	results := conn.PgConn().ExecBatch(ctx, batch)
	for byteCount := 0; byteCount < maxReplyBytes && results.NextResult(); {
		var encoded []byte
		if row, result := &rows[len(encodedRows)], results.ResultReader().Read(); len(result.Rows) > 0 {
			for columnIndex, data := range result.Rows[0] {
				row.Values[columnIndex] = change.Value{Data: data, IsPresent: true}
			}
			r.Schema.Tables[row.TableIndex].SetSelectedFormats(row.Values)
			row.Kind = change.KindInsert
			encoded = row.Encode()
		}
		encodedRows, byteCount = append(encodedRows, encoded), byteCount+len(encoded)
	}
	return encodedRows, results.Close() // It discards the remaining rows.
}
