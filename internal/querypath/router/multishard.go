package router

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const selectCommandTag = "SELECT"

// runOnMultipleShards sends the statement to every target before it reads any reply, unless e.isOrdered.
func (x *executor) runOnMultipleShards(e *execution) error {
	defer e.releaseUnused()
	if e.isOrdered {
		e.order = &orderedRun{shards: x.shards, execution: e}
		defer func() {
			e.order.cancelTurns()
			e.order.replyMemory.Release()
			e.order = nil
		}()
	}
	var sources []sqlroute.RowSource
	err := x.sendAndCheck(e, func() (err error) {
		sources, err = x.sendToAllTargets(e)
		return err
	})
	if err == nil && e.isOrdered && e.order.turns != nil {
		err = e.order.runTurns()
	}
	if err != nil {
		return err
	}
	// Whether a write may stand is unknown until every shard has replied.
	e.isBuffered = e.isStep || e.takesLock || e.rowLimit > 0
	merger := e.route.NewMerger(sources, e.portal.arguments.ResultFormats, x.transaction.Effective.ExtraFloatDigits, e.participants[0].rankText)
	rowCount, err := x.relay.mergeRows(e, merger)
	if err != nil {
		return err
	}
	for _, p := range e.participants {
		p.drainBatch()
		if err := p.confirmResult(); err != nil {
			return err
		}
	}
	if err := cmp.Or(e.checkSingleHolder(x.transaction), e.checkDividedWrite(), x.transaction.identity.checkSources(e)); err != nil {
		return err
	}
	if tag := e.portal.statement.plan.CommandTag; tag == selectCommandTag {
		x.client.sendCommandTag(formatCommandTag(tag, rowCount))
	} else {
		x.client.sendCommandTag(formatCommandTag(tag, e.countWrittenRows()))
	}
	x.relay.suspendReply(e)
	return nil
}

// sendToAllTargets returns one source for each target, in the route's order.
// It acquires connections in the order of shard names, so that two statements cannot wait for each other's.
func (x *executor) sendToAllTargets(e *execution) (sources []sqlroute.RowSource, err error) {
	targets := e.route.Targets
	shards, targetIndexes := make([]string, len(targets)), make([]int, len(targets))
	for index, target := range targets {
		shards[index], targetIndexes[index] = target.Shard, index
	}
	x.router.pool.Preconnect(x.shards.user, shards)
	slices.SortFunc(targetIndexes, func(left, right int) int { return strings.Compare(shards[left], shards[right]) })
	if e.takesLock { // The holders of the connections could wait for its row locks.
		err = x.shards.acquireAllTargets(e, shards)
	}
	if err == nil && e.isOrdered && e.visibility != nil {
		e.order.turns, err = x.shards.closeTurns(shards)
	}
	if err != nil {
		return nil, err
	}
	sources = make([]sqlroute.RowSource, len(targets))
	for _, index := range targetIndexes {
		if err := x.sender.sendToTarget(e, &targets[index]); err != nil {
			return nil, err
		}
		sources[index] = &rowSource{client: x.client, execution: e, participant: e.participants[len(e.participants)-1]}
		if e.isOrdered && e.order.turns == nil {
			if err := e.order.finishShard(len(e.participants) - 1); err != nil {
				return nil, err
			}
		}
	}
	return sources, nil
}

// checkSingleHolder refuses writes or row locks on two shards in a transaction that keeps one snapshot.
func (e *execution) checkSingleHolder(tx *transaction) error {
	if !e.takesLock || !tx.KeepsSnapshot() {
		return nil
	}
	holders := slices.DeleteFunc(slices.Clone(e.participants), func(p *participant) bool { return !p.hasEffect() })
	if len(holders) > 1 {
		return tx.NewSpanError(e.wasHeld, holders[0].shard, holders[1].shard)
	}
	return nil
}

// checkDividedWrite refuses a write on which a statement trigger can have had another effect than on one server.
func (e *execution) checkDividedWrite() error {
	matchCount, writerCount := 0, 0
	for _, p := range e.participants {
		if p.hasMatchedRows() {
			matchCount++
		}
		if p.hasEffect() || p.isPinned() {
			writerCount++
		}
	}
	return e.portal.statement.plan.CheckDivisible(sqlroute.Division{
		ShardMap: e.shardMap, HasRowsInSeveralParts: matchCount > 1, HasWritesInSeveralParts: writerCount > 1,
	})
}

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
	client      *clientConn
	execution   *execution
	participant *participant
	row         pgproto3.DataRow
}

// ReadRow implements sqlroute.RowSource.
func (r *rowSource) ReadRow() ([][]byte, error) {
	p := r.participant
	for message := p.readReply(r.execution.portal); message != nil; message = p.readReply(r.execution.portal) {
		switch message.GetType() {
		case pgwire.TypeDataRow:
			err := r.row.Decode(message.GetBody())
			return r.row.Values, err
		case pgwire.TypeRowDescription:
			if err := r.client.sendRowDescription(message, func(fields []pgproto3.FieldDescription) []pgproto3.FieldDescription {
				return fields[:len(fields)-r.execution.route.HiddenColumnCount]
			}); err != nil {
				return nil, err
			}
		default:
			if !r.execution.isSimpleQuery || message.GetType() != pgwire.TypeNoData {
				r.client.output = append(r.client.output, message...)
			}
		}
	}
	if p.getResult() != nil {
		return nil, p.confirmResult()
	}
	return nil, io.EOF
}
