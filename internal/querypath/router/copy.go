package router

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/copyformat"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// COPY TO runs as a SELECT whose reply is converted. copyfrom.go has COPY FROM.

// batchLinePattern matches the line number in the context of an error, which counts only one shard's rows of one batch.
var batchLinePattern = regexp.MustCompile(`(?m)^(COPY .*?), line \d+`)

// copyOperation is one running COPY.
type copyOperation struct {
	*sqlroute.Copy
	writer copyformat.Writer
	// rowCount is the sum of the counts in the command tags.
	rowCount int
	// shardData is the buffer of queueCopy.
	shardData []byte
	// commonDefaults follows the values of each row in shardData.
	commonDefaults [][]byte
	// sql is the text of the COPY. checkedPlan is the last plan of its INSERT for which checkCommonDefaults has succeeded.
	sql         string
	checkedPlan *sqlroute.Plan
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

// copyRunner runs COPY as statements of the executor.
type copyRunner struct {
	client   *clientConn
	request  *requestControl
	preparer *statementPreparer
	relay    *replyRelay
	executor *executor
}

// executeCopy runs a COPY of a simple query and returns its command tag.
func (r *copyRunner) executeCopy(plan *sqlroute.Plan, isLast bool) (tag string, err error) {
	plan, err = r.preparer.refreshCopyPlan(plan)
	operation := &copyOperation{Copy: plan.Copy, sql: plan.SQL, writer: copyformat.Writer{Options: plan.Copy.Options}}
	if err == nil && plan.Kind == sqlroute.KindCopyIn {
		err = r.receiveCopyRows(operation, isLast)
	} else if err == nil {
		err = r.sendCopyRows(operation, isLast)
	}
	if converted := convertError(err, pgwire.SeverityError); converted != nil {
		converted.Position = 0 // It refers to a generated statement.
		converted.Where = batchLinePattern.ReplaceAllString(converted.Where, "$1")
		return "", converted
	}
	return "COPY " + strconv.Itoa(operation.rowCount), err
}

func (r *copyRunner) sendCopyRows(operation *copyOperation, isLast bool) error {
	sql, shards := operation.SelectSQL, r.preparer.shards
	if operation.SelectListSQL != "" {
		err := shards.runWithRetry(func(shardMap *shardmap.Map) error {
			selectList, err := shards.queryAnyShard(shardMap, operation.SelectListSQL)
			sql = strings.Replace(operation.SelectSQL, "*", selectList, 1)
			return err
		})
		if err != nil {
			return err
		}
	}
	query, err := r.preparer.createSimpleStatement(sql)
	if err != nil {
		return err
	}
	if query.plan.ChangesSettings() {
		return pgwire.NewError(codeNotSupported, "set_config is not supported inside COPY").AddHint("Send the SELECT alone.")
	}
	bound := &portal{statement: query, arguments: pgwire.Arguments{ResultFormats: []int16{operation.getValueFormat()}}}
	if err := r.executeForCopy(&execution{portal: bound, copy: operation, needsDescription: true, isLast: isLast}); err != nil {
		return err
	}
	if trailer := operation.writer.AppendTrailer(nil); trailer != nil {
		r.client.sendCopyData(trailer)
	}
	r.client.sendEmpty(pgwire.TypeCopyDone)
	return nil
}

func (r *copyRunner) executeForCopy(e *execution) error {
	err := r.executor.executeOnShards(e)
	return errors.Join(err, r.relay.convertCopyReply(e))
}

// convertCopyReply replaces the part of the reply that the client has not received with the messages of COPY.
func (r *replyRelay) convertCopyReply(e *execution) (err error) {
	reply := bytes.Clone(r.client.output[e.outputStart:])
	r.client.output = r.client.output[:e.outputStart]
	var row pgproto3.DataRow
	var data []byte
	for len(reply) > 0 && err == nil {
		var message pgwire.Message
		switch message, reply = pgwire.SplitMessage(reply); message.GetType() {
		case pgwire.TypeRowDescription:
			err = r.startCopyOutput(e.copy, message)
		case pgwire.TypeDataRow:
			err = row.Decode(message.GetBody())
			data = e.copy.writer.AppendRow(data[:0], row.Values)
			r.client.sendCopyData(data)
		case pgwire.TypeCopyInResponse:
		case pgwire.TypeCommandComplete:
			e.copy.rowCount += parseRowCount(message)
		default:
			r.client.output = append(r.client.output, message...)
		}
	}
	return err
}

func (r *replyRelay) startCopyOutput(operation *copyOperation, message pgwire.Message) error {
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
	r.client.sendMessage(new(operation.buildResponse(len(names))))
	if operation.HasHeader {
		r.client.sendCopyData(operation.writer.AppendHeader(nil, names))
	}
	return nil
}
