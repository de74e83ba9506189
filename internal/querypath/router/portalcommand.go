package router

import (
	"math"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// In PostgreSQL a named portal of the extended protocol is also a cursor. This file has MOVE and CLOSE of one.

// findCursorPortal returns the portal of a SELECT that plan, a MOVE or FETCH, names instead of a cursor, or nil.
func (s *session) findCursorPortal(plan *sqlroute.Plan) *portal {
	if plan.Kind != sqlroute.KindMove && plan.Kind != sqlroute.KindFetch || s.cursors[plan.Name] != nil {
		return nil
	}
	if named := s.portals.byName[plan.Name]; named != nil && named.statement != nil && named.statement.plan.CommandTag == selectCommandTag {
		return named
	}
	return nil
}

// movePortal runs plan as an Execute of moved whose rows are discarded.
func (s *session) movePortal(plan *sqlroute.Plan, moved *portal) error {
	// The position is unknown. With the largest, every command that depends on it counts as backward.
	skippedCount, maxRowCount, isForward := plan.Cursor.ComputeFetch(math.MaxInt64)
	if plan.Kind != sqlroute.KindMove || !isForward || skippedCount > 0 || maxRowCount > math.MaxInt32 && maxRowCount != math.MaxInt64 {
		return pgwire.NewError(codeNotSupported, "portal %q was created by Bind, and supports only MOVE FORWARD and CLOSE", plan.Name).
			AddHint("Use DECLARE.")
	}
	if maxRowCount == math.MaxInt64 {
		maxRowCount = 0
	}
	if err := s.client.flushOutput(); err != nil {
		return err
	}
	moveExecution := s.execution
	s.client.discardsRows, s.client.discardedRowCount = true, 0
	err := s.executePortal(moved, int(maxRowCount), false)
	s.client.discardRows()
	s.client.discardsRows, s.execution = false, moveExecution
	if err == nil {
		s.client.sendCommandTag(formatCommandTag(plan.CommandTag, s.client.discardedRowCount))
	}
	return err
}

// discardRows removes the rows of an Execute from the output, and the message that ends them.
func (c *clientConn) discardRows() {
	kept := c.output[:0]
	for rest := c.output; len(rest) > 0; {
		var message pgwire.Message
		switch message, rest = pgwire.SplitMessage(rest); message.GetType() {
		case pgwire.TypeDataRow:
			c.discardedRowCount++
		case pgwire.TypeCommandComplete, pgwire.TypePortalSuspended:
		default:
			kept = append(kept, message...)
		}
	}
	c.output = kept
}

// closeCursorOrPortal runs CLOSE, or CLOSE ALL if name is empty. running is the portal of that command.
func (d *dispatcher) closeCursorOrPortal(name string, running *portal) error {
	portals, isPortal := d.executor.portals, false
	for portalName, open := range portals.byName {
		if open != running && (name == "" || name == portalName && d.cursors[name] == nil) {
			portals.closePortal(open)
			delete(portals.byName, portalName)
			isPortal = name != ""
		}
	}
	if isPortal {
		return nil
	}
	return d.cursors.closeCursor(name)
}
