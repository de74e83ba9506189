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

// FetchRows returns, for each encoded change, an encoded insert of the current version of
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
	results, err := conn.PgConn().ExecBatch(ctx, batch).ReadAll()
	if err != nil {
		return nil, err
	}
	encodedRows = make([][]byte, len(results))
	for index, result := range results {
		if row := &rows[index]; len(result.Rows) > 0 {
			for columnIndex, data := range result.Rows[0] {
				row.Values[columnIndex] = change.Value{Data: data, IsPresent: true}
			}
			r.Schema.Tables[row.TableIndex].SetSelectedFormats(row.Values)
			row.Kind = change.KindInsert
			encodedRows[index] = row.Encode()
		}
	}
	return encodedRows, nil
}
