package router

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/copyformat"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// COPY TO runs as a SELECT whose reply is converted. COPY FROM is divided into batches in the
// client's transaction. A batch is routed, held and retried as an INSERT, and each shard gets its rows by COPY.

// One batch of a COPY FROM has at most this many values, unless one row has more, and about this many bytes.
const (
	maxCopyBatchValueCount = 8000
	maxCopyBatchBytes      = 4 << 20
)

// batchLinePattern matches the line number in the context of an error, which counts only one shard's rows of one batch.
var batchLinePattern = regexp.MustCompile(`(?m)^(COPY .*?), line \d+`)

// copyOperation is one running COPY.
type copyOperation struct {
	*sqlroute.Copy
	writer copyformat.Writer
	// rowCount is the sum of the counts in the command tags.
	rowCount int
}

func (c *copyOperation) getValueFormat() int16 {
	if c.Format == copyformat.FormatBinary {
		return pgwire.FormatBinary
	}
	return pgwire.FormatText
}

// buildResponse returns the fields of a CopyInResponse or CopyOutResponse.
func (c *copyOperation) buildResponse(columnCount int) pgproto3.CopyOutResponse {
	format := byte(c.getValueFormat()) //nolint:gosec // 0 or 1.
	return pgproto3.CopyOutResponse{OverallFormat: format, ColumnFormatCodes: slices.Repeat([]uint16{uint16(format)}, columnCount)}
}

// executeCopy runs a COPY of a simple query and returns its command tag.
func (s *session) executeCopy(plan *sqlroute.Plan, isLast bool) (tag string, err error) {
	operation := &copyOperation{Copy: plan.Copy, writer: copyformat.Writer{Options: plan.Copy.Options}}
	if plan.Kind == sqlroute.KindCopyIn {
		err = s.receiveCopyRows(operation, isLast)
	} else {
		err = s.sendCopyRows(operation, isLast)
	}
	if converted := convertError(err, pgwire.SeverityError); converted != nil {
		converted.Position = 0 // It refers to a generated statement.
		converted.Where = batchLinePattern.ReplaceAllString(converted.Where, "$1")
		return "", converted
	}
	return "COPY " + strconv.Itoa(operation.rowCount), err
}

func (s *session) sendCopyRows(operation *copyOperation, isLast bool) error {
	query, err := s.createSimpleStatement(operation.SelectSQL)
	if err != nil {
		return err
	}
	if query.plan.ChangesSettings() {
		return pgwire.NewError(codeNotSupported, "set_config is not supported inside COPY").AddHint("Send the SELECT alone.")
	}
	bound := &portal{statement: query, arguments: pgwire.Arguments{ResultFormats: []int16{operation.getValueFormat()}}}
	if err := s.executeForCopy(&execution{portal: bound, copy: operation, needsDescription: true, isLast: isLast}); err != nil {
		return err
	}
	if trailer := operation.writer.AppendTrailer(nil); trailer != nil {
		s.sendCopyData(trailer)
	}
	s.sendEmpty(pgwire.TypeCopyDone)
	return nil
}

func (s *session) sendCopyData(data []byte) {
	s.output = pgwire.AppendMessage(s.output, pgwire.TypeCopyData, data...)
}

func (s *session) executeForCopy(e *execution) error {
	err := s.executeOnShards(e)
	return errors.Join(err, s.convertCopyReply(e))
}

// convertCopyReply replaces the part of the reply that the client has not received with the messages of COPY.
func (s *session) convertCopyReply(e *execution) (err error) {
	reply := bytes.Clone(s.output[e.outputStart:])
	s.output = s.output[:e.outputStart]
	var row pgproto3.DataRow
	var data []byte
	for len(reply) > 0 && err == nil {
		var message pgwire.Message
		switch message, reply = pgwire.SplitMessage(reply); message.GetType() {
		case pgwire.TypeRowDescription:
			err = s.startCopyOutput(e.copy, message)
		case pgwire.TypeDataRow:
			err = row.Decode(message.GetBody())
			data = e.copy.writer.AppendRow(data[:0], row.Values)
			s.sendCopyData(data)
		case pgwire.TypeCopyInResponse:
		case pgwire.TypeCommandComplete:
			e.copy.rowCount += parseRowCount(message)
		default:
			s.output = append(s.output, message...)
		}
	}
	return err
}

func (s *session) startCopyOutput(operation *copyOperation, message pgwire.Message) error {
	var description pgproto3.RowDescription
	if err := description.Decode(message.GetBody()); err != nil {
		return err
	}
	var names [][]byte
	for _, field := range description.Fields {
		names = append(names, field.Name)
		operation.writer.ForceQuote = append(operation.writer.ForceQuote, operation.ForceQuoteColumns != nil &&
			(len(operation.ForceQuoteColumns) == 0 || slices.Contains(operation.ForceQuoteColumns, string(field.Name))))
	}
	for _, forced := range operation.ForceQuoteColumns {
		if !slices.ContainsFunc(names, func(name []byte) bool { return string(name) == forced }) {
			return pgwire.NewError(codeUndefinedColumn, "FORCE_QUOTE column %q is not among the columns of the COPY", forced)
		}
	}
	s.send(new(operation.buildResponse(len(names))))
	if operation.HasHeader {
		s.sendCopyData(operation.writer.AppendHeader(nil, names))
	}
	return nil
}

func (s *session) receiveCopyRows(operation *copyOperation, isLast bool) error {
	insert, err := s.prepareCopyInsert(operation, 1)
	if err != nil {
		return err
	}
	s.send(new(pgproto3.CopyInResponse(operation.buildResponse(operation.ColumnCount))))
	if err := s.flush(); err != nil {
		return err
	}
	rows := copyformat.NewReader(&copyInput{reader: s.reader}, operation.Options, operation.ColumnCount)
	for isEnd := false; !isEnd; {
		batch := &portal{}
		if isEnd, err = operation.readBatch(rows, &batch.arguments); err != nil || len(batch.arguments.Values) == 0 {
			return err
		}
		if len(batch.arguments.Values) != insert.parameterCount {
			if insert, err = s.prepareCopyInsert(operation, len(batch.arguments.Values)/operation.ColumnCount); err != nil {
				return err
			}
		}
		batch.statement = insert
		if err := s.executeForCopy(&execution{portal: batch, copy: operation, isLast: isLast && isEnd}); err != nil {
			return err
		}
	}
	return nil
}

// queueCopy replaces the INSERT of target. The rows are one message, which the
// server reads whole before it sends anything, so that neither side's write can block.
func (e *execution) queueCopy(p *participant, target *sqlroute.Target) {
	st, bound := e.portal.selectPart(target)
	arguments := &pgwire.Arguments{Values: slices.Clone(bound.Values), Formats: bound.Formats}
	p.translateArguments(st, arguments)
	writer := copyformat.Writer{Options: copyformat.GetDefaultOptions(copyformat.FormatText)}
	if e.copy.Format == copyformat.FormatBinary {
		writer.Options = e.copy.Options
	}
	var data []byte
	for row := range slices.Chunk(arguments.Values, e.copy.ColumnCount) {
		data = writer.AppendRow(data, row)
	}
	p.connection.QueueCopy(e.copy.ShardSQL, writer.AppendTrailer(data))
	p.markStatement()
}

// prepareCopyInsert describes the statement, because binary values need their types.
func (s *session) prepareCopyInsert(operation *copyOperation, rowCount int) (*statement, error) {
	insert, err := s.createStatement(operation.FormatInsert(rowCount), nil)
	if err != nil {
		return nil, err
	}
	return insert, s.describeStatement(insert)
}

// readBatch appends rows to arguments until the batch is full or the data has ended.
func (c *copyOperation) readBatch(rows *copyformat.Reader, arguments *pgwire.Arguments) (isEnd bool, err error) {
	for byteCount := 0; byteCount < maxCopyBatchBytes && len(arguments.Values)+c.ColumnCount <= max(maxCopyBatchValueCount, c.ColumnCount); {
		row, err := rows.ReadRow()
		switch {
		case errors.Is(err, io.EOF):
			return true, nil
		case errors.Is(err, copyformat.ErrMalformed):
			return false, pgwire.NewError(codeBadCopyFormat, "%v", err)
		case errors.Is(err, copyformat.ErrRowTooLarge):
			return false, pgwire.NewError(codeLimitExceeded, "%v", err)
		case err != nil:
			return false, err
		}
		for _, value := range row {
			arguments.Append(value, c.getValueFormat())
			byteCount += len(value)
		}
	}
	return false, nil
}

// copyInput reads the client's CopyData messages. It returns io.EOF only after CopyDone.
type copyInput struct {
	reader *pgwire.Reader
	data   []byte
	err    error
}

func (c *copyInput) Read(buffer []byte) (int, error) {
	for len(c.data) == 0 {
		if c.err != nil {
			return 0, c.err
		}
		c.data, c.err = c.readMessage()
	}
	byteCount := copy(buffer, c.data)
	c.data = c.data[byteCount:]
	return byteCount, nil
}

func (c *copyInput) readMessage() ([]byte, error) {
	message, err := c.reader.ReadMessage()
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	switch message.GetType() {
	case pgwire.TypeCopyData:
		return message.GetBody(), nil
	case pgwire.TypeCopyDone:
		return nil, io.EOF
	case pgwire.TypeCopyFail:
		return nil, pgwire.NewError(codeQueryCanceled, "COPY from stdin failed: %s", bytes.ReplaceAll(message.GetBody(), []byte{0}, nil))
	case pgwire.TypeFlush, pgwire.TypeSync:
		return nil, nil
	}
	return nil, pgwire.NewError(codeProtocolViolation, "unexpected message type %q during COPY from stdin", message.GetType())
}
