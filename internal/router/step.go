package router

import (
	"bytes"
	"errors"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// A write to a reference table, and an UPDATE that moves rows to other shards, consist of several statements,
// called steps here. Each is held and retried like a client's statement. The failure of one fails the transaction.

// stepOptions is the part of an execution that only a step has.
type stepOptions struct {
	// isStep keeps the reply from being streamed, and the statement from being divided again.
	isStep bool
	// prologueSQL runs before the statement on each shard, unless it is empty.
	prologueSQL string
	departure   sqlroute.Departure
	// removalCount is, for the UPDATE of a row move, the number of DELETE steps that have preceded it.
	removalCount int
	// removalEpoch is the map epoch before the last of them.
	removalEpoch int64
	// computeRoute replaces the plan's routing, unless it is nil.
	computeRoute func(*shardmap.Map, *sqlroute.Route)
}

// executeAsSteps continues an execution that ended with err, if err asks for steps.
func (s *session) executeAsSteps(e *execution, err error) error {
	departure, isDeparture := errors.AsType[*departureError](err)
	switch {
	case isDeparture:
		err = s.moveRows(e, departure.cause)
	case errors.Is(err, errWritesReferenceTable):
		err = s.writeReferenceTable(e)
	default:
		return err
	}
	if err != nil {
		s.output = s.output[:e.outputStart]
		return err
	}
	s.suspendReply(e)
	return nil
}

// deriveStep returns the step that runs the client's own statement.
func (e *execution) deriveStep(options stepOptions) *execution {
	return &execution{portal: e.portal, needsDescription: e.needsDescription, isSimpleQuery: e.isSimpleQuery, stepOptions: options}
}

// runStep returns the step's reply instead of sending it.
func (s *session) runStep(step *execution) (reply []pgwire.Message, err error) {
	step.isStep = true
	start := len(s.output)
	err = s.executeOnShards(step)
	for rest := bytes.Clone(s.output[start:]); len(rest) > 0; {
		var message pgwire.Message
		message, rest = pgwire.SplitMessage(rest)
		reply = append(reply, message)
	}
	s.output = s.output[:start]
	return reply, err
}
