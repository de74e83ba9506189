package router

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A statement that sets a key column first runs as it is, because most leave their rows on their shard.
// If a shard refuses a new key, the statement is repeated as a row move; fence/rowmove.sql has the steps.

var errRowMoveTooLarge = pgwire.NewError(codeLimitExceeded,
	"the UPDATE changes the shard key of rows whose text exceeds %d bytes, which is the most that one statement can move to other shards",
	maxBufferedResultBytes).AddHint("Divide it into several statements. They can share one transaction.")

// errNeedsRowMove ends an execution that was undone and must be repeated by moveRows.
var errNeedsRowMove = errors.New("the statement gives a row the key of another shard")

// mayNeedRowMove reports whether the attempt has failed because of a row that a row move can take to its owner.
func (e *execution) mayNeedRowMove(tx *transaction) bool {
	canMoveRows := (!e.isStep || e.rowMove != nil) && !e.isStreamed && !tx.KeepsSnapshot()
	return e.route.AssignsKey && canMoveRows && len(e.listRefusingShards()) > 0
}

// listRefusingShards returns the shards that have refused a row's key outside a row move.
func (e *execution) listRefusingShards() (shards []string) {
	for _, p := range e.participants {
		if p.serverError != nil && p.serverError.Code == fence.CodeMisplacedRow && !e.rowMove.includesShard(p.shard) {
			shards = append(shards, p.shard)
		}
	}
	return shards
}

// rowMove is one run of moveRows.
type rowMove struct {
	steps       stepRunner
	client      *clientConn
	transaction *transaction
	// rowReturnHistory is that of the router.
	rowReturnHistory *rowReturnHistory
	// sources and destinations have the shards that lose and gain rows.
	sources, destinations map[string]bool
}

// moveRows repeats a statement that ended with errNeedsRowMove.
func (m *rowMove) moveRows(e *execution) error {
	plan := e.portal.statement.plan
	if err := plan.CheckRowMove(); err != nil {
		return err
	} else if !m.transaction.canContinue() {
		return errTransactionLost
	}
	// An INSERT that was sent to the shard of its conflict must be routed again if that conflict has disappeared.
	options := &rowMoveStep{beginsDepartures: true, movesInsertedRows: plan.CommandTag != "INSERT"}
	if e.rowMove == nil { // Each included shard joins the commit, so only a second round includes all.
		options.shards = e.listRefusingShards()
	} else {
		e.rowMove.hasSecondRound = true
	}
	step := e.deriveStep(stepOptions{rowMove: options})
	step.keys.redirects = e.keys.redirects
	reply, err := m.steps.runStep(step)
	if err == nil && !options.hasSecondRound {
		m.sources, m.destinations = map[string]bool{}, map[string]bool{}
		err = explainCheckViolation(m.transferRows(step))
	}
	for _, message := range reply {
		m.client.output = append(m.client.output, message...)
	}
	return err
}

// explainCheckViolation replaces the error of a check for a row that the client's statement has already stored on another shard.
func explainCheckViolation(err error) error {
	if pgwire.GetCode(err) != codeCheckViolation {
		return err
	}
	return pgwire.NewError(codeNotSupported,
		"the router cannot copy a row that violates a NOT VALID constraint, or one that depends on the role, to another shard: %v", err).
		AddHint("Drop the constraint, correct the row, and add the constraint again.")
}

// transferRows stores the rows that have departed during statement on their owners.
func (m *rowMove) transferRows(statement *execution) error {
	rows, err := m.readDepartedRows(statement)
	for err == nil && len(rows) > 0 {
		rows, err = m.storeRows(rows)
	}
	if errors.Is(err, errResultTooLarge) {
		return errRowMoveTooLarge
	} else if err != nil {
		return err
	}
	return m.recordDepartures()
}

func (m *rowMove) readDepartedRows(statement *execution) (rows []sqlroute.MovedRow, err error) {
	var byteCount int
	for _, p := range statement.participants {
		if !statement.rowMove.includesShard(p.shard) {
			continue
		}
		reply, err := m.steps.runStep(newShardStep(p.shard, bindInternalCall(fence.EndDepartures), sqlroute.ConflictImpossible))
		if pgwire.GetCode(err) == codeLimitExceeded {
			return nil, errResultTooLarge
		} else if err != nil {
			return nil, err
		}
		for _, message := range reply {
			if message.GetType() != pgwire.TypeDataRow {
				continue
			}
			row, err := decodeMovedRow(message.GetBody())
			if byteCount += len(message); err != nil || byteCount > maxBufferedResultBytes {
				return nil, cmp.Or(err, error(errResultTooLarge))
			}
			row.Source = p.shard
			rows, m.sources[p.shard] = append(rows, row), true
		}
	}
	return rows, nil
}

func decodeMovedRow(dataRow []byte) (moved sqlroute.MovedRow, err error) {
	var row pgproto3.DataRow
	if err = row.Decode(dataRow); err == nil {
		err = json.Unmarshal(row.Values[0], &moved)
	}
	if err != nil {
		return moved, fmt.Errorf("decode a moved row: %w", err)
	}
	return moved, nil
}

// storeRows stores the rows of one owner, and returns the others.
func (m *rowMove) storeRows(rows []sqlroute.MovedRow) (remaining []sqlroute.MovedRow, err error) {
	bound, options := bindInternalCall(fence.StoreMovedRows, ""), &rowMoveStep{}
	computeRoute := func(shardMap *shardmap.Map, route *sqlroute.Route) {
		var routed []sqlroute.MovedRow
		routed, remaining = sqlroute.RouteMovedRows(shardMap, rows, fence.StoreMovedRows, route)
		bound.arguments.Values[0], _ = json.Marshal(routed) // Strings and integers always encode.
		options.source = routed[0].Source
		if slices.ContainsFunc(routed, func(row sqlroute.MovedRow) bool { return row.Source != options.source }) {
			options.source = ""
		}
	}
	step := &execution{portal: bound, stepOptions: stepOptions{computeRoute: computeRoute, rowMove: options}}
	if _, err := m.steps.runStep(step); err != nil {
		omitContext(err)
		return nil, err
	}
	m.destinations[step.participants[0].shard] = true
	return remaining, nil
}

// recordDepartures makes the statements that wait for a moved row find out that it has left, or that it may have returned.
func (m *rowMove) recordDepartures() error {
	for _, p := range m.transaction.Pinned {
		var records []string
		if m.sources[p.shard] {
			p.movesRows, records = true, append(records, fence.RecordDeparture)
		}
		if m.destinations[p.shard] && p.movesRows {
			m.rowReturnHistory.recordReturn()
			records = append(records, fence.RecordRowReturn)
		}
		if records == nil {
			continue
		}
		if err := p.runCommands(records...); err != nil {
			return err
		}
	}
	return nil
}
