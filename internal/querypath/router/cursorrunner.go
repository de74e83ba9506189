package router

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// maxConvertedValueCount is the number of values from which a fetch sends its rows to a shard for conversion.
const maxConvertedValueCount = 2000

// cursorRunner runs DECLARE, FETCH and MOVE.
type cursorRunner struct {
	*executor

	cursors cursorSet
}

// createCursorQuery returns the query of the DECLARE of e, or PostgreSQL's error for that declaration.
func (r cursorRunner) createCursorQuery(e *execution) (*statement, error) {
	declaration := e.portal.statement
	query, err := r.preparer.createStatement(declaration.plan.FormatCursorQuery(), encodeOIDs(nil, declaration.valueTypes))
	switch options := declaration.plan.Cursor; {
	case err != nil:
		return nil, err
	case !query.plan.Kind.IsRouted() || query.plan.Kind == sqlroute.KindWrite || query.plan.ChangesSettings():
		return nil, pgwire.NewError(codeNotSupported, "the query of a cursor must not write, change a setting or use an advisory lock")
	case options.IsHeld && query.plan.Kind == sqlroute.KindLockingRead:
		return nil, pgwire.NewError(codeNotSupported, "DECLARE CURSOR WITH HOLD is not supported with a locking clause")
	case options.SkipsLockedWithoutLimit:
		return nil, pgwire.NewError(codeNotSupported, "a cursor with SKIP LOCKED needs LIMIT, because DECLARE locks all its rows")
	case !options.IsHeld && !r.transaction.IsExplicit && e.isLast:
		return nil, r.transaction.CheckExplicit("DECLARE CURSOR")
	case r.cursors[declaration.plan.Name] != nil:
		return nil, pgwire.NewError(codeDuplicatePortal, "cursor %q already exists", declaration.plan.Name)
	}
	query.isSingleUse = declaration.isSingleUse
	if r.transaction.RecordStatement(query.plan); r.transaction.migration != nil {
		err = r.preparer.migrator.prepareMigrationFor(query.plan)
	}
	return query, err
}

func (r cursorRunner) declareCursor(e *execution) error {
	query, err := r.createCursorQuery(e)
	if err != nil {
		return err
	}
	plan := e.portal.statement.plan
	cursor := &sqlCursor{Cursor: plan.Cursor, environment: r.transaction.Effective, savepointDepth: r.transaction.CountSavepoints()}
	if cursor.IsBinary {
		cursor.storedFormat = pgwire.FormatBinary
	}
	cursor.rows, err = createCursorFile(&r.router.cursorBytes, cursorDiskFactor*int64(r.router.MemoryBudgetBytes))
	if err != nil {
		return err
	}
	bound := &portal{statement: query, arguments: e.portal.arguments}
	bound.arguments.ResultFormats = []int16{cursor.storedFormat}
	read := &execution{portal: bound, declaredCursor: cursor, needsDescription: true, isLast: e.isLast}
	if err = r.executeOnShards(read); err == nil {
		err = cursor.storeReply(r.client, read)
	}
	if err != nil {
		r.client.output = r.client.output[:read.outputStart]
		cursor.rows.close()
		return err
	}
	r.cursors[plan.Name] = cursor
	return nil
}

// fetchRows runs FETCH or MOVE, and returns its command tag.
func (r cursorRunner) fetchRows(e *execution) (tag string, err error) {
	plan := e.portal.statement.plan
	cursor, err := r.cursors.findCursor(plan.Name)
	if err != nil {
		return "", err
	}
	skippedCount, maxRowCount, isForward := plan.Cursor.ComputeFetch(cursor.position)
	switch {
	case cursor.isFailed:
		return "", pgwire.NewError(codeWrongState, "portal %q cannot be run", plan.Name)
	case !isForward && cursor.IsNoScroll:
		return "", pgwire.NewError(codeWrongState, "cursor can only scan forward")
	case !isForward:
		return "", pgwire.NewError(codeNotSupported, "the router's cursors can only scan forward").AddHint("Declare the cursor again.")
	}
	var rowCount int64
	if _, err = r.readRows(cursor, skippedCount, discardMessage); err == nil && plan.Kind == sqlroute.KindMove {
		rowCount, err = r.readRows(cursor, maxRowCount, discardMessage)
	} else if err == nil {
		rowCount, err = r.sendRows(e, cursor, maxRowCount)
	}
	cursor.isFailed = err != nil
	return formatCommandTag(plan.CommandTag, int(rowCount)), err
}

func discardMessage(pgwire.Message) error { return nil }

func (r cursorRunner) readRows(cursor *sqlCursor, maxRowCount int64, visit func(pgwire.Message) error) (rowCount int64, err error) {
	ctx := r.shards.request.ctx
	rowCount, err = cursor.rows.readMessages(maxRowCount, func(byteCount int) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return r.client.memory.reserveBytes(ctx, &r.client.memory.output, valueCopyCount*byteCount)
	}, visit)
	cursor.position += rowCount
	return rowCount, err
}

func (r cursorRunner) sendRow(row pgwire.Message) error {
	r.client.output = append(r.client.output, row...)
	if len(r.client.output) > flushThresholdBytes {
		return r.client.flushOutput()
	}
	return nil
}

func (r cursorRunner) sendRows(e *execution, cursor *sqlCursor, maxRowCount int64) (rowCount int64, err error) {
	formats := e.portal.arguments.ResultFormats
	if e.isSimpleQuery {
		formats = []int16{cursor.storedFormat}
		err = r.client.sendPortalDescription(cursor.description, formats)
	} else if len(formats) == 0 {
		formats = []int16{pgwire.FormatText}
	}
	switch {
	case err != nil:
		return 0, err
	case !cursor.needsConversion(formats, r.transaction.Effective):
		return r.readRows(cursor, maxRowCount, r.sendRow)
	case !cursor.hasExactValues():
		return 0, pgwire.NewError(codeNotSupported, "the cursor has its rows as text that does not convert exactly to another format").
			AddHint("Declare it BINARY, or with the default DateStyle, IntervalStyle and extra_float_digits.")
	}
	converter := rowConverter{runner: r, arguments: pgwire.Arguments{ResultFormats: formats}, storedFormat: cursor.storedFormat}
	if err := converter.description.Decode(cursor.description.GetBody()); err != nil {
		return 0, err
	}
	if rowCount, err = r.readRows(cursor, maxRowCount, converter.addRow); err != nil {
		return 0, err
	}
	return rowCount, converter.sendConvertedRows()
}

// rowConverter has a shard convert the rows of a cursor to the formats and settings of a FETCH.
type rowConverter struct {
	runner       cursorRunner
	description  pgproto3.RowDescription
	storedFormat int16
	// arguments has the values of the unsent rows, and byteCount is their size.
	arguments pgwire.Arguments
	byteCount int
}

func (c *rowConverter) addRow(message pgwire.Message) error {
	var row pgproto3.DataRow
	if err := row.Decode(message.GetBody()); err != nil {
		return err
	} else if len(row.Values) == 0 {
		return c.runner.sendRow(message)
	}
	for _, value := range row.Values {
		c.arguments.Append(value, c.storedFormat)
	}
	c.byteCount += len(message)
	if len(c.arguments.Values) < maxConvertedValueCount && c.byteCount < flushThresholdBytes {
		return nil
	}
	return c.sendConvertedRows()
}

func (c *rowConverter) sendConvertedRows() error {
	var parameters, rows []string
	var typeOIDs []uint32
	for index := range c.arguments.Values {
		parameters = append(parameters, fmt.Sprint("$", index+1))
		typeOIDs = append(typeOIDs, c.description.Fields[index%len(c.description.Fields)].DataTypeOID)
	}
	if parameters == nil {
		return nil
	}
	for row := range slices.Chunk(parameters, len(c.description.Fields)) {
		rows = append(rows, strings.Join(row, ","))
	}
	st, err := c.runner.preparer.createStatement("VALUES ("+strings.Join(rows, "),(")+")", encodeOIDs(nil, typeOIDs))
	if err != nil {
		return err
	}
	st.isSingleUse = true
	reply, err := c.runner.runStep(&execution{portal: &portal{statement: st, arguments: c.arguments}})
	for index := 0; err == nil && index < len(reply); index++ {
		if reply[index].GetType() == pgwire.TypeDataRow {
			err = c.runner.sendRow(reply[index])
		}
	}
	c.arguments, c.byteCount = pgwire.Arguments{ResultFormats: c.arguments.ResultFormats}, 0
	return err
}
