package router

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/copyformat"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// COPY FROM is divided into batches in the client's transaction. A batch is fenced, held and retried as one INSERT.
// Where the shards can take their rows by COPY, that INSERT has one row, and routes each row of the batch.

// maxObservedRowCount is the number of rows of a batch that the shadow report gets.
const maxObservedRowCount = 64

// isShardCopy reports whether the portal's arguments are a list of rows that the shards get by COPY.
func (e *execution) isShardCopy() bool { return e.copy != nil && e.copy.ShardSQL != "" }

func (r *copyRunner) receiveCopyRows(operation *copyOperation, isLast bool) error {
	insert, err := r.prepareCopyInsert(operation, 1)
	if err != nil {
		return err
	}
	r.client.sendMessage(new(pgproto3.CopyInResponse(operation.buildResponse(operation.ColumnCount))))
	if err := r.client.flushOutput(); err != nil {
		return err
	}
	batches, stopReading := r.startCopyReader(operation)
	defer stopReading()
	hasStoredBatch := false
	for batch := range batches {
		switch {
		case batch.err != nil:
			return batch.err
		case len(batch.arguments.Values) == 0 && hasStoredBatch:
			return nil
		case len(batch.arguments.Values) == 0:
			return r.fireStatementTriggers(operation, isLast)
		case hasStoredBatch:
			if err := cmp.Or(insert.plan.CheckDivisible(sqlroute.Division{HasRowsInSeveralParts: true}),
				operation.CheckBatches(r.executor.transaction.listCommandTexts()...)); err != nil {
				return err
			}
		default:
			if err := r.readCommonDefaults(operation); err != nil {
				return err
			}
		}
		if operation.ShardSQL == "" && len(batch.arguments.Values) != insert.parameterCount {
			if insert, err = r.prepareCopyInsert(operation, len(batch.arguments.Values)/operation.ColumnCount); err != nil {
				return err
			}
		}
		bound := &portal{statement: insert, arguments: batch.arguments}
		if err := r.storeBatch(&execution{portal: bound, copy: operation, isLast: isLast && batch.isEnd}); err != nil {
			return operation.explainBatchError(batch, err)
		}
		hasStoredBatch = true
	}
	return nil
}

// fireStatementTriggers completes a COPY without rows.
func (r *copyRunner) fireStatementTriggers(operation *copyOperation, isLast bool) error {
	if operation.EmptyInsertSQL == "" {
		return nil
	}
	insert, err := r.preparer.createSimpleStatement(operation.EmptyInsertSQL)
	if err != nil {
		return err
	}
	return r.executeForCopy(&execution{portal: &portal{statement: insert}, copy: &copyOperation{Copy: &sqlroute.Copy{}}, isLast: isLast})
}

// explainBatchError replaces the violation of a foreign key whose row can be in a later batch.
func (c *copyOperation) explainBatchError(batch copyBatch, err error) error {
	if !c.NeedsAllRows || batch.isEnd || pgwire.GetCode(err) != codeForeignKeyViolation {
		return err
	}
	return pgwire.NewError(codeNotSupported,
		"the router stores this COPY in batches of %d rows, and a row cannot refer to a later batch: %v",
		len(batch.arguments.Values)/c.ColumnCount, err).AddHint("Put referenced rows first, or defer the constraint.")
}

// prepareCopyInsert describes the statement, because binary values need their types.
func (r *copyRunner) prepareCopyInsert(operation *copyOperation, rowCount int) (*statement, error) {
	insert, err := r.preparer.createStatement(operation.FormatInsert(rowCount), nil)
	if err != nil {
		return nil, err
	}
	return insert, r.preparer.describeStatement(insert)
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
		p.oids.translateArguments(e.portal.statement, &row)
		row.Values = append(row.Values, e.copy.commonDefaults...)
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

// readCommonDefaults evaluates once the defaults that each shard's COPY would compute from its own time or snapshot.
func (r *copyRunner) readCommonDefaults(c *copyOperation) error {
	sql := c.FormatDefaultsQuery(c.getValueFormat() == pgwire.FormatBinary)
	if sql == "" {
		return nil
	}
	query, err := r.preparer.createSimpleStatement(sql)
	if err != nil {
		return err
	}
	bound := &portal{statement: query, arguments: pgwire.Arguments{ResultFormats: []int16{c.getValueFormat()}}}
	reply, err := r.executor.runStep(&execution{portal: bound})
	var row pgproto3.DataRow
	for _, message := range reply {
		if err == nil && message.GetType() == pgwire.TypeDataRow {
			err = row.Decode(message.GetBody())
		}
	}
	c.commonDefaults = row.Values
	return err
}

// checkCommonDefaults refuses a batch whose common defaults are not those of the definitions that its shards will compare.
func (e *execution) checkCommonDefaults() error {
	c, st := e.copy, e.portal.statement
	if c == nil || c.commonDefaults == nil || c.checkedPlan == st.plan {
		return nil
	}
	present, err := st.planner.GetPlan(e.shardMap, st.searchPath, c.sql)
	if err != nil {
		return err
	} else if present.Copy.ShardSQL != c.ShardSQL || present.Copy.FormatDefaultsQuery(false) != c.FormatDefaultsQuery(false) {
		return newRetryableError("a default of the table has changed, and the COPY has evaluated the former one")
	}
	c.checkedPlan = st.plan
	return nil
}
