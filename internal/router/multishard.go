package router

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

const selectCommandTag = "SELECT"

// runOnMultipleShards sends the statement to every target before it reads any reply.
func (s *session) runOnMultipleShards(e *execution) error {
	sources, err := s.sendToAllTargets(e)
	if err != nil {
		return err
	}
	// Whether a write may stand is unknown until every shard has replied.
	e.isBuffered = e.isStep || e.takesLock || e.rowLimit > 0
	rowCount, err := s.mergeRows(e, s.route.NewMerger(sources, e.portal.arguments.ResultFormats, s.transaction.effective.extraFloatDigits, e.participants[0].rankText))
	if err != nil {
		return err
	}
	for _, p := range e.participants {
		p.drainBatch()
		if err := p.confirmResult(); err != nil {
			return err
		}
	}
	if err := s.checkSingleHolder(e); err != nil {
		return err
	}
	if tag := e.portal.statement.plan.CommandTag; tag == selectCommandTag {
		s.sendCommandTag(formatCommandTag(tag, rowCount))
	} else {
		s.sendCommandTag(formatCommandTag(tag, e.countWrittenRows()))
	}
	s.suspendReply(e)
	return nil
}

// sendToAllTargets returns one source for each target, in the route's order.
// It acquires connections in the order of shard names, so that two statements cannot wait for each other's.
func (s *session) sendToAllTargets(e *execution) ([]sqlroute.RowSource, error) {
	targets := s.route.Targets
	shards, targetIndexes := make([]string, len(targets)), make([]int, len(targets))
	for index, target := range targets {
		shards[index], targetIndexes[index] = target.Shard, index
	}
	s.router.pool.Preconnect(s.user, shards)
	slices.SortFunc(targetIndexes, func(left, right int) int { return strings.Compare(shards[left], shards[right]) })
	sources := make([]sqlroute.RowSource, len(targets))
	for _, index := range targetIndexes {
		if err := s.sendToTarget(e, &targets[index]); err != nil {
			return nil, err
		}
		sources[index] = &rowSource{execution: e, participant: e.participants[len(e.participants)-1]}
	}
	return sources, nil
}

func (s *session) mergeRows(e *execution, merger *sqlroute.Merger) (rowCount int, err error) {
	for row := (pgproto3.DataRow{}); ; rowCount++ {
		if row.Values, err = merger.ReadRow(); errors.Is(err, io.EOF) {
			return rowCount, nil
		} else if err != nil {
			return 0, err
		}
		s.send(&row)
		if err := s.limitOutput(e); err != nil {
			return 0, err
		}
	}
}

// checkSingleHolder refuses writes or row locks on two shards in a transaction that keeps one snapshot.
func (s *session) checkSingleHolder(e *execution) error {
	if !e.takesLock || !s.transaction.keepsSnapshot() {
		return nil
	}
	holders := slices.DeleteFunc(slices.Clone(e.participants), func(p *participant) bool { return !p.hasMatchedRows() })
	if len(holders) > 1 {
		return s.transaction.newSpanError(e, holders[0].shard, holders[1].shard)
	}
	return nil
}

func (p *participant) hasMatchedRows() bool { return parseRowCount(p.completion) > 0 }

func (e *execution) countWrittenRows() (rowCount int) {
	for _, p := range e.participants {
		rowCount += parseRowCount(p.completion)
	}
	return rowCount
}

// parseRowCount returns the count at the end of the CommandComplete of a SELECT, INSERT, UPDATE, DELETE or COPY.
func parseRowCount(completion pgwire.Message) int {
	tag := bytes.TrimSuffix(completion.GetBody(), []byte{0})
	rowCount, _ := strconv.Atoi(string(tag[bytes.LastIndexByte(tag, ' ')+1:]))
	return rowCount
}

func formatCommandTag(tag string, rowCount int) string {
	if tag == "INSERT" {
		tag = "INSERT 0"
	}
	return tag + " " + strconv.Itoa(rowCount)
}

// rowSource yields the rows of one participant, and copies its other messages to the output.
type rowSource struct {
	execution   *execution
	participant *participant
	row         pgproto3.DataRow
}

// ReadRow implements sqlroute.RowSource.
func (r *rowSource) ReadRow() ([][]byte, error) {
	p, s := r.participant, r.participant.session
	for message := p.readReply(r.execution.portal); message != nil; message = p.readReply(r.execution.portal) {
		switch message.GetType() {
		case pgwire.TypeDataRow:
			err := r.row.Decode(message.GetBody())
			return r.row.Values, err
		case pgwire.TypeRowDescription:
			if err := s.sendRowDescription(message, func(fields []pgproto3.FieldDescription) []pgproto3.FieldDescription {
				return fields[:len(fields)-s.route.HiddenColumnCount]
			}); err != nil {
				return nil, err
			}
		default:
			if !r.execution.isSimpleQuery || message.GetType() != pgwire.TypeNoData {
				s.output = append(s.output, message...)
			}
		}
	}
	if p.getResult() != nil {
		return nil, p.confirmResult()
	}
	return nil, io.EOF
}
