package router

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// This file has the router's own queries on a participant.

// suspendedBatch is the result of a batch and its retry savepoint, while another batch uses the participant.
type suspendedBatch struct {
	batch             batch
	hasRetrySavepoint bool
}

// suspendBatch keeps the next batch from releasing the retry savepoint. restoreBatch must follow that batch.
func (p *participant) suspendBatch() suspendedBatch {
	suspended := suspendedBatch{p.batch, p.hasRetrySavepoint}
	p.hasRetrySavepoint = false
	return suspended
}

func (p *participant) restoreBatch(suspended suspendedBatch) {
	p.batch, p.hasRetrySavepoint = suspended.batch, suspended.hasRetrySavepoint
}

// readRows yields each DataRow of the batch's statement, and discards its other messages.
func (p *participant) readRows(yield func(pgwire.Message) bool) {
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		if message.GetType() == pgwire.TypeDataRow && !yield(message) {
			return
		}
	}
}

func (p *participant) queueTextStep(sql string, values ...string) {
	p.queueStep(pool.Statement{SQL: sql}, buildTextArguments(values...))
}

func buildTextArguments(texts ...string) *pgwire.Arguments {
	arguments := &pgwire.Arguments{}
	for _, text := range texts {
		arguments.Append([]byte(text), pgwire.FormatText)
	}
	return arguments
}

func buildBinaryArguments(values ...[]byte) *pgwire.Arguments {
	formats := slices.Repeat([]int16{pgwire.FormatBinary}, len(values))
	return &pgwire.Arguments{Values: values, Formats: formats, ResultFormats: formats[:1]}
}

// queryText returns the only value of a query, or "" for NULL. It preserves the previous batch's result and savepoint.
func (p *participant) queryText(sql string, parameters ...string) (text string, err error) {
	defer p.restoreBatch(p.suspendBatch())
	p.beginBatch()
	p.statementStep = p.stepCount
	p.queueStep(pool.Statement{SQL: sql}, buildTextArguments(parameters...))
	p.sendBatch()
	for message := range p.readRows {
		var row pgproto3.DataRow
		if row.Decode(message.GetBody()) == nil {
			text = string(row.Values[0])
		}
	}
	return text, p.confirmResult()
}

// rankText is a sqlroute.TextRanker. The result of the participant's previous batch, and its savepoint, stay as they are.
func (p *participant) rankText(sql string, values []string) (ranks []int64, err error) {
	array, err := pgtype.NewMap().Encode(pgtype.TextArrayOID, pgwire.FormatBinary, values, nil)
	if err != nil {
		return nil, err
	}
	defer p.restoreBatch(p.suspendBatch())
	if err := p.beginCancelableBatch(); err != nil {
		return nil, err
	}
	p.statementStep = p.stepCount
	formats := []int16{pgwire.FormatBinary}
	p.queueStep(pool.Statement{SQL: sql}, &pgwire.Arguments{Values: [][]byte{array}, Formats: formats, ResultFormats: formats})
	p.sendBatch()
	for message := range p.readRows {
		ranks = append(ranks, int64(binary.BigEndian.Uint64(message[len(message)-8:]))) //nolint:gosec // Positive.
	}
	return ranks, p.getResult()
}
