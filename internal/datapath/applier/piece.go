package applier

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

// storePieces stores binary COPY rows of Table.FormatSelectList in table or, if isParked, in its parked table.
func (s *session) storePieces(ctx context.Context, table *change.Table, pieces [][]byte, isParked bool) error {
	if table.HasTextColumn() {
		return s.insertPieces(ctx, rowStatement{table: table, operation: operationInsert, isParked: isParked}, pieces)
	}
	relation := table.QuotedName
	if isParked {
		relation = table.FormatParkedName()
	}
	readers := []io.Reader{strings.NewReader(change.CopyHeader)}
	for _, piece := range pieces {
		readers = append(readers, bytes.NewReader(piece))
	}
	_, err := s.conn.PgConn().CopyFrom(ctx, io.MultiReader(append(readers, strings.NewReader(change.CopyTrailer))...),
		fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", relation, table.FormatColumnList()))
	return err
}

// insertPieces pipelines one insert for each row, because COPY has one format for all columns.
func (s *session) insertPieces(ctx context.Context, insert rowStatement, pieces [][]byte) error {
	name, err := s.prepareRowStatement(ctx, insert)
	if err != nil {
		return err
	}
	var batch pgconn.Batch
	values := make([]change.Value, len(insert.table.Columns))
	for _, piece := range pieces {
		for len(piece) > 0 {
			if piece, err = change.CutCopyRow(piece, values); err != nil {
				return err
			}
			insert.table.SetSelectedFormats(values)
			parameters, formatCodes := change.BindValues(values)
			batch.ExecPrepared(name, parameters, formatCodes, nil)
		}
	}
	return s.conn.PgConn().ExecBatch(ctx, &batch).Close()
}
