package router

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
)

// rankText is a sqlroute.TextRanker. The result of the participant's previous batch, and its savepoint, stay as they are.
func (p *participant) rankText(sql string, values []string) (ranks []int64, err error) {
	array, err := pgtype.NewMap().Encode(pgtype.TextArrayOID, pgwire.FormatBinary, values, nil)
	if err != nil {
		return nil, err
	}
	previous, hasRetrySavepoint := p.batch, p.hasRetrySavepoint
	defer func() { p.batch, p.hasRetrySavepoint = previous, hasRetrySavepoint }()
	p.hasRetrySavepoint = false
	if err := p.beginCancelableBatch(); err != nil {
		return nil, err
	}
	p.statementStep = p.stepCount
	formats := []int16{pgwire.FormatBinary}
	p.queueStep(pool.Statement{SQL: sql}, &pgwire.Arguments{Values: [][]byte{array}, Formats: formats, ResultFormats: formats})
	p.sendBatch()
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		if message.GetType() == pgwire.TypeDataRow {
			ranks = append(ranks, int64(binary.BigEndian.Uint64(message[len(message)-8:]))) //nolint:gosec // Positive.
		}
	}
	return ranks, p.getResult()
}
