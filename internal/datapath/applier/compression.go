package applier

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The size limit of an index entry applies after compression, and each method admits values that the other does not. The log does
// not tell which one a writer's session has used. So a row that exceeds a limit is parked, and returns with the method that fits.

var compressionMethods = []string{"pglz", "lz4"}

// minLargeKeyBytes is below the size from which PostgreSQL refuses an index entry.
const minLargeKeyBytes = 1024

func isSizeLimitError(err error) bool { return postgres.GetSQLState(err) == "54000" }

func formatCompressionSetting(method string) string {
	return "SET LOCAL default_toast_compression = " + method
}

// unparkWithEachMethod is queueUnparking for one row that has exceeded a size limit. It stays parked if no method helps.
func (t *applyTransaction) unparkWithEachMethod(ctx context.Context, table *change.Table, tupleID pgtype.TID, condition string,
) (isAccepted bool, err error) {
	conn := t.session.conn
	for _, method := range compressionMethods {
		if _, err := conn.Exec(ctx, "SAVEPOINT recompression"); err != nil {
			return false, err
		}
		newIDs, err := t.recompressParkedRow(ctx, table, tupleID, condition, method)
		if err == nil {
			batch := &pgx.Batch{}
			queueUnparking(batch, t.Schema.RangeLayout, table, newIDs, condition)
			batch.Queue(formatCompressionSetting("DEFAULT"))
			batch.Queue("RELEASE recompression")
			err = conn.SendBatch(ctx, batch).Close()
		}
		if !postgres.IsStatementError(err) {
			t.parked.addTuples(tupleSet{table.Index: newIDs})
			return err == nil, err
		}
		if _, err := conn.Exec(ctx, "ROLLBACK TO recompression; RELEASE recompression"); err != nil {
			return false, err
		}
	}
	return false, nil
}

// recompressParkedRow returns the row's new ctid, or none unless it satisfies condition.
// The values pass through the agent, because INSERT ... SELECT would keep their compression.
func (t *applyTransaction) recompressParkedRow(ctx context.Context, table *change.Table, tupleID pgtype.TID, condition, method string,
) ([]pgtype.TID, error) {
	conn, parked := t.session.conn.PgConn(), table.FormatParkedName()
	if err := conn.Exec(ctx, formatCompressionSetting(method)).Close(); err != nil {
		return nil, err
	}
	deleted := conn.ExecParams(ctx, fmt.Sprintf("DELETE FROM %s WHERE ctid = '(%d,%d)' AND %s RETURNING %s",
		parked, tupleID.BlockNumber, tupleID.OffsetNumber, condition, table.FormatSelectList()), nil, nil, nil, binaryFormat).Read()
	if deleted.Err != nil || len(deleted.Rows) == 0 {
		return nil, deleted.Err
	}
	values := make([]change.Value, len(table.Columns))
	for columnIndex, data := range deleted.Rows[0] {
		values[columnIndex].Data = data
	}
	table.SetSelectedFormats(values)
	parameters, formatCodes := change.BindValues(values)
	inserted := conn.ExecParams(ctx, table.FormatInsert(parked)+" RETURNING ctid", parameters, nil, formatCodes, binaryFormat).Read()
	if inserted.Err != nil {
		return nil, inserted.Err
	}
	return []pgtype.TID{decodeTupleID(inserted.Rows[0][0])}, nil
}

// parkLargeRows parks the rows that can have exceeded a size limit in statement, and reports whether there were any.
// The error names at most one row, and not always its table. Parking too many only costs time, so any name in the statement counts.
func (b *schemaBuilder) parkLargeRows(ctx context.Context, statement pendingStatement) (hasParked bool, err error) {
	unquote := strings.NewReplacer(`"`, "", "'", "", `\`, "").Replace
	text := unquote(statement.SQL)
	for _, table := range b.Schema.Tables {
		if err != nil || !strings.Contains(text, unquote(table.QuotedName)+" ") {
			continue
		}
		sizes := []string{"0"}
		for _, column := range table.Table.Columns {
			if strings.Contains(text, unquote(column.Name)) {
				sizes = append(sizes, "coalesce(pg_column_size("+sqltext.QuoteIdentifier(column.Name)+")::bigint, 0)")
			}
		}
		err = b.sessions.runWithSession(ctx, func(s *session) error {
			tag, err := s.conn.Exec(ctx, formatParkStatement(table, fmt.Sprint(strings.Join(sizes, " + "), " > ", minLargeKeyBytes)))
			hasParked = hasParked || tag.RowsAffected() > 0
			return err
		})
		b.changes.recordParkedRows()
	}
	return hasParked, err
}
