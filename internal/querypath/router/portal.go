package router

import (
	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// portal is a statement with its arguments. It lasts until the end of the transaction.
type portal struct {
	// statement is nil if the portal is closed.
	statement *statement
	// arguments point into bindBody.
	arguments pgwire.Arguments
	bindBody  []byte
	isStarted bool
	// savepointDepth is the number of open savepoints that precede the Bind of a named portal.
	savepointDepth int
	// memory covers the arguments and the statement's texts, and replyMemory covers bufferedReply.
	memory, replyMemory memory.Reservation

	// A suspended single-shard portal is the portal cursorName on the connection of cursor.
	cursor        *participant
	cursorName    string
	cursorColumns []resultColumn
	// A suspended multi-shard portal has the rest of its reply in bufferedReply.
	bufferedReply []byte
	// prefetchedReply is the reply to an Execute of one row that the client has not sent yet.
	prefetchedReply []byte
	// ownChanges describes the writes of the transaction since the prefetch of a locking read.
	ownChanges sqlroute.RowChanges
}

func (p *portal) buildRequest() sqlroute.Request {
	return sqlroute.Request{Values: p.arguments.Values, Formats: p.arguments.Formats, TypeOIDs: p.statement.parameterTypes}
}

// portalSet has the portals of one session.
type portalSet struct {
	unnamed portal
	byName  map[string]*portal
	// pending has the named portals that have been bound since the last prefetch, in order.
	pending []*portal
}

func (ps *portalSet) findPortal(name []byte) (*portal, error) {
	found := &ps.unnamed
	if len(name) > 0 {
		found = ps.byName[string(name)]
	}
	if found == nil || found.statement == nil {
		return nil, pgwire.NewError(codeUndefinedPortal, "portal %q does not exist", name)
	}
	return found, nil
}

// closePortal resets closed, and keeps its buffers unless they are large.
func (ps *portalSet) closePortal(closed *portal) {
	closed.closeCursor()
	closed.statement, closed.isStarted, closed.bufferedReply, closed.prefetchedReply = nil, false, nil, nil
	closed.replyMemory.Release()
	closed.releaseArguments()
}

// releaseArguments follows the first Execute, after which only the result formats are needed.
func (p *portal) releaseArguments() {
	p.memory.Release()
	if cap(p.bindBody) > flushThresholdBytes {
		p.bindBody, p.arguments = nil, pgwire.Arguments{ResultFormats: p.arguments.ResultFormats}
	}
}

func (ps *portalSet) closePortals() {
	ps.pending = nil
	ps.closePortal(&ps.unnamed)
	for name, closed := range ps.byName {
		ps.closePortal(closed)
		delete(ps.byName, name)
	}
}

func (p *portal) closeCursor() {
	if p.cursor != nil {
		p.cursor.closePortalLater(p.cursorName)
		p.cursor.releaseUnlessPinned()
		p.cursor = nil
	}
}

// closePortalLater makes the next batch close the portal called cursorName, which otherwise lasts for the transaction.
func (p *participant) closePortalLater(cursorName string) {
	p.closedPortalNames = append(p.closedPortalNames, cursorName, writeCheckPortal+cursorName)
}
