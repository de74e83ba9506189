package router

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// An UPDATE of a key column first runs as it is, because most leave their rows in place. If a shard
// refuses a new key, or misses the row that it refers to, the rows move: see sqlroute/rowmove.go.

// maxRemovalCount bounds the rounds of one row move. After a cut or a concurrent write, the UPDATE of
// the remaining rows can find more that must leave. That step then moves them in a round of its own.
// A round during which the map has changed may exceed the bound, because a move has a finite number of cuts.
const maxRemovalCount = 4

// departureError ends an execution that was undone and must be repeated by moveRows.
type departureError struct{ cause error }

func (e *departureError) Error() string { return e.cause.Error() }

// mayNeedRowMove reports whether the failure of the attempt can mean that a row belongs on another shard.
func (s *session) mayNeedRowMove(e *execution) bool {
	canMoveRows := !e.isStep || e.removalCount > 0 && (e.removalCount < maxRemovalCount || e.shardMap.Epoch > e.removalEpoch)
	return s.route.AssignsKey && canMoveRows && !e.isStreamed && !s.transaction.keepsSnapshot() && slices.ContainsFunc(e.participants, func(p *participant) bool {
		return p.serverError != nil && (p.serverError.Code == fence.CodeMisplacedRow || p.serverError.Code == codeForeignKeyViolation)
	})
}

// movedRow is an element of the result of pgrekey.collect_moved_rows.
type movedRow struct {
	// Depth is 0 for an updated row, and one more for each foreign key that leads to it.
	Depth  int                `json:"depth"`
	Table  string             `json:"table"`
	Values map[string]*string `json:"values"`
	// Old identifies the row's follower row.
	Old json.RawMessage `json:"old"`
}

// rowMove is one run of moveRows.
type rowMove struct {
	*session
	*sqlroute.RowMove
	execution *execution
	// sources and destinations have the shards that lose and gain rows.
	sources, destinations map[string]bool
	updatedCount          int
}

// moveRows repeats an UPDATE that failed with cause.
func (s *session) moveRows(e *execution, cause error) error {
	m := &rowMove{session: s, execution: e, sources: map[string]bool{}, destinations: map[string]bool{}}
	if err := m.confirmDeparture(cause); err != nil {
		return err
	}
	epoch := s.router.View.GetState().Map.Epoch
	rows, err := m.removeRows()
	if err != nil {
		return err
	}
	if err := m.runAndRelay(e.deriveStep(stepOptions{removalCount: e.removalCount + 1, removalEpoch: epoch})); err != nil {
		return err
	}
	// A row is inserted after those that it refers to.
	slices.SortStableFunc(rows, func(a, b movedRow) int { return cmp.Or(cmp.Compare(a.Depth, b.Depth), cmp.Compare(a.Table, b.Table)) })
	for len(rows) > 0 {
		rowCount := 1
		for rowCount < min(len(rows), maxCopyBatchValueCount/len(rows[0].Values)) && rows[rowCount].Depth == rows[0].Depth && rows[rowCount].Table == rows[0].Table {
			rowCount++
		}
		if err := m.insertRows(rows[:rowCount]); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	s.sendCommandTag(formatCommandTag("UPDATE", m.updatedCount))
	return m.recordTags()
}

// confirmDeparture returns cause if it is a foreign key violation and no row leaves its shard.
func (m *rowMove) confirmDeparture(cause error) error {
	if !m.transaction.canContinue() {
		return errTransactionLost
	}
	// The derived statements do not imply the type of every parameter.
	if err := m.describeStatement(m.execution.portal.statement); err != nil || pgwire.GetCode(cause) != codeForeignKeyViolation {
		return err
	}
	step := m.deriveDeparture(stepOptions{departure: sqlroute.DepartureCount})
	if _, err := m.runStep(step); err != nil || step.countWrittenRows() > 0 {
		return err
	}
	return cause
}

// deriveDeparture returns a step with the client's arguments, whose results are text.
func (m *rowMove) deriveDeparture(options stepOptions) *execution {
	client := m.execution.portal
	arguments := pgwire.Arguments{Values: client.arguments.Values, Formats: client.arguments.Formats}
	return &execution{portal: &portal{statement: client.statement, arguments: arguments}, stepOptions: options}
}

func (m *rowMove) removeRows() (rows []movedRow, err error) {
	if m.RowMove, err = m.execution.portal.statement.plan.PlanRowMove(); err != nil {
		return nil, err
	}
	step := m.deriveDeparture(stepOptions{prologueSQL: fence.FormatRemovalStart(m.TableName, m.router.View.GetState().Map.Move), departure: sqlroute.DepartureRemoval})
	reply, err := m.runStep(step)
	if err != nil {
		return nil, err
	}
	step.addMatchingShards(m.sources)
	for _, message := range reply {
		if message.GetType() != pgwire.TypeDataRow {
			continue
		}
		collected, err := decodeMovedRows(message.GetBody())
		if err != nil {
			return nil, fmt.Errorf("decode a moved row: %w", err)
		}
		rows = append(rows, collected...)
	}
	return rows, nil
}

func decodeMovedRows(dataRow []byte) (rows []movedRow, err error) {
	var row pgproto3.DataRow
	if err := row.Decode(dataRow); err != nil {
		return nil, err
	}
	if len(row.Values) == 0 {
		return nil, errors.New("the result has no column")
	}
	err = json.Unmarshal(row.Values[0], &rows)
	return rows, err
}

func (e *execution) addMatchingShards(shards map[string]bool) {
	for _, p := range e.participants {
		if p.hasMatchedRows() {
			shards[p.shard] = true
		}
	}
}

// runAndRelay runs a step whose rows count as updated.
func (m *rowMove) runAndRelay(step *execution) error {
	reply, err := m.runStep(step)
	for _, message := range reply {
		if message.GetType() == pgwire.TypeCommandComplete {
			m.updatedCount += parseRowCount(message)
		} else {
			m.output = append(m.output, message...)
		}
	}
	return err
}

// insertRows inserts rows of one table and depth.
func (m *rowMove) insertRows(rows []movedRow) (err error) {
	client, isUpdated := m.execution.portal, rows[0].Depth == 0
	bound, returned := &portal{}, &statement{}
	if isUpdated {
		var arguments *pgwire.Arguments
		returned, arguments = client.selectPart(&sqlroute.Target{ParameterIndexes: append([]int{}, m.ParameterIndexes...)})
		bound.arguments = *arguments
	}
	columns := slices.Sorted(maps.Keys(rows[0].Values))
	if bound.statement, err = m.createStatement(m.FormatInsert(rows[0].Table, columns, len(rows), isUpdated), []byte(returned.getClientParameterTypes())); err != nil {
		return err
	}
	var oldRows []string
	for _, row := range rows {
		oldRows = append(oldRows, string(row.Old))
		for _, column := range columns {
			var value []byte
			if text := row.Values[column]; text != nil {
				value = append([]byte{}, *text...)
			}
			bound.arguments.Append(value, pgwire.FormatText)
		}
	}
	step := &execution{portal: bound}
	if m.router.View.GetState().Map.Move.IsFencedByRange() {
		step.prologueSQL = fence.FormatEviction("[" + strings.Join(oldRows, ",") + "]")
	}
	if isUpdated {
		err = m.runAndRelay(step)
	} else {
		_, err = m.runStep(step)
	}
	if err == nil {
		step.addMatchingShards(m.destinations)
	}
	return err
}

// recordTags lets checkRowMoves find a statement that sees only one side of this transaction.
func (m *rowMove) recordTags() error {
	var epoch int64
	if shardMap := m.router.View.GetState().Map; shardMap.Move.IsFencedByRange() {
		epoch = shardMap.Epoch
	}
	records := map[string][]string{}
	for source := range m.sources {
		for destination := range m.destinations {
			tag := rand.Int64()
			records[source] = append(records[source], fence.FormatRowMoveRecord(destination, tag, epoch))
			if source != destination {
				records[destination] = append(records[destination], fence.FormatRowMoveRecord(source, tag, epoch))
			}
		}
	}
	for shard, statements := range records {
		p := m.transaction.findPinned(shard)
		p.movesRows = true
		if err := p.runCommands(statements...); err != nil {
			return err
		}
	}
	return nil
}
