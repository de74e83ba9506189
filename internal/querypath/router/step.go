package router

import (
	"bytes"
	"errors"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A write to a reference table, and an UPDATE that moves rows to other shards, consist of several statements,
// called steps here. Each is held and retried like a client's statement. The failure of one fails the transaction.

// stepRunner is the part of the executor that the statements with several steps use.
type stepRunner interface {
	runStep(step *execution) (reply []pgwire.Message, err error)
}

// stepOptions is the part of an execution that only a step has.
type stepOptions struct {
	// isStep keeps the reply from being streamed, and the statement from being divided again.
	isStep bool
	// isGatherRead is true for the read of a gatherer, which can repeat it after an error.
	isGatherRead bool
	// isPrefetch keeps the reply from being streamed; see prefetch.go.
	isPrefetch bool
	// prologueSQL runs before the statement on each shard, unless it is empty.
	prologueSQL string
	// drawShards and hasSortedRows are those of the sqlroute.Request.
	drawShards    *sqlroute.DrawShards
	hasSortedRows bool
	// rowMove is nil unless the step is a part of a row move that needs authorization.
	rowMove *rowMoveStep
	// repeatsNotifications is true if the triggers of the step have already notified on another shard.
	repeatsNotifications bool
	// holdsReferenceLock is true if every other write to a reference table waits for the step.
	holdsReferenceLock bool
	// timeEffects replaces the plan's reads of the time, unless it is nil.
	timeEffects *sqlroute.Effects
	// holdWrites is nil unless the step opens a common snapshot. It follows each attempt during which a shard has committed.
	holdWrites func()
	// computeRoute replaces the plan's routing, unless it is nil.
	computeRoute func(*shardmap.Map, *sqlroute.Route)
}

// executeAsSteps continues an execution that ended with err, if err asks for steps.
func (x *executor) executeAsSteps(e *execution, err error) error {
	switch {
	case errors.Is(err, errNeedsRowMove):
		x.client.output = x.client.output[:e.outputStart]
		move := rowMove{steps: x, client: x.client, transaction: x.transaction, rowReturnHistory: &x.router.rowReturnHistory}
		err = move.moveRows(e)
	case errors.Is(err, errWritesReferenceTable):
		writer := referenceWriter{steps: x, client: x.client}
		err = writer.writeReferenceTable(e)
	case errors.Is(err, errNeedsRowSelection):
		selector := rowSelector{steps: x, client: x.client, transaction: x.transaction, preparer: x.preparer, execution: e}
		err = selector.selectRows()
	default:
		return err
	}
	if err != nil {
		x.client.output = x.client.output[:e.outputStart]
		return err
	}
	x.relay.suspendReply(e)
	return nil
}

// deriveStep returns the step that runs the client's own statement.
func (e *execution) deriveStep(options stepOptions) *execution {
	return &execution{portal: e.portal, needsDescription: e.needsDescription, isSimpleQuery: e.isSimpleQuery, stepOptions: options}
}

// runStep returns the step's reply instead of sending it.
func (x *executor) runStep(step *execution) (reply []pgwire.Message, err error) {
	step.isStep = true
	start := len(x.client.output)
	err = x.executeOnShards(step)
	for rest := bytes.Clone(x.client.output[start:]); len(rest) > 0; {
		var message pgwire.Message
		message, rest = pgwire.SplitMessage(rest)
		reply = append(reply, message)
	}
	x.client.output = x.client.output[:start]
	return reply, err
}
