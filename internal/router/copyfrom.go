package router

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/copyformat"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/shadow"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// COPY FROM is divided into batches in the client's transaction. A batch is fenced, held and retried as one INSERT.
// Where the shards can take their rows by COPY, that INSERT has one row, and routes each row of the batch.

// maxObservedRowCount is the number of rows of a batch that the shadow report gets.
const maxObservedRowCount = 64

// isShardCopy reports whether the portal's arguments are a list of rows that the shards get by COPY.
func (e *execution) isShardCopy() bool { return e.copy != nil && e.copy.ShardSQL != "" }

func (s *session) receiveCopyRows(operation *copyOperation, isLast bool) error {
	insert, err := s.prepareCopyInsert(operation, 1)
	if err != nil {
		return err
	}
	s.send(new(pgproto3.CopyInResponse(operation.buildResponse(operation.ColumnCount))))
	if err := s.flush(); err != nil {
		return err
	}
	batches, stopReading := s.startCopyReader(operation)
	defer stopReading()
	for batch := range batches {
		if batch.err != nil || len(batch.arguments.Values) == 0 {
			return batch.err
		}
		if operation.ShardSQL == "" && len(batch.arguments.Values) != insert.parameterCount {
			if insert, err = s.prepareCopyInsert(operation, len(batch.arguments.Values)/operation.ColumnCount); err != nil {
				return err
			}
		}
		bound := &portal{statement: insert, arguments: batch.arguments}
		if err := s.executeForCopy(&execution{portal: bound, copy: operation, isLast: isLast && batch.isEnd}); err != nil {
			return err
		}
	}
	return nil
}

// prepareCopyInsert describes the statement, because binary values need their types.
func (s *session) prepareCopyInsert(operation *copyOperation, rowCount int) (*statement, error) {
	insert, err := s.createStatement(operation.FormatInsert(rowCount), nil)
	if err != nil {
		return nil, err
	}
	return insert, s.describeStatement(insert)
}

// queueCopy replaces the INSERT of target. The rows are one message, which the
// server reads whole before it sends anything, so that neither side's write can block.
func (e *execution) queueCopy(p *participant, target *sqlroute.Target) {
	writer := copyformat.Writer{Options: copyformat.GetDefaultOptions(copyformat.FormatText)}
	if e.copy.Format == copyformat.FormatBinary {
		writer.Options = e.copy.Options
	}
	data, columnCount := e.copy.shardData[:0], e.copy.ColumnCount
	row := pgwire.Arguments{Formats: e.portal.arguments.Formats}
	for _, rowIndex := range target.RowIndexes {
		row.Values = append(row.Values[:0], e.portal.arguments.Values[rowIndex*columnCount:][:columnCount]...)
		p.translateArguments(e.portal.statement, &row)
		data = writer.AppendRow(data, row.Values)
	}
	e.copy.shardData = writer.AppendTrailer(data)
	p.connection.QueueCopy(e.copy.ShardSQL, e.copy.shardData)
	p.markStatement()
}

// describeBatch turns observed, which has a list of rows, into the INSERT of its first rows.
func (c *copyOperation) describeBatch(observed *shadow.Statement) {
	rowCount := min(len(observed.Values)/c.ColumnCount, maxObservedRowCount)
	valueCount := rowCount * c.ColumnCount
	observed.SQL, observed.TypeOIDs = c.FormatInsert(rowCount), slices.Repeat(observed.TypeOIDs, rowCount)
	observed.Values, observed.Formats = observed.Values[:valueCount], observed.Formats[:valueCount]
}
