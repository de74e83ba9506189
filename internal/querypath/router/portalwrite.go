package router

import (
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A locking read has the rows of the snapshot of its Bind, except those that its transaction has updated or deleted since.
// A prefetched reply has the former, and has locked them. So it stays exact unless the transaction can have changed one of them.

var errPortalRowsChanged = pgwire.NewError(codeNotSupported,
	"the transaction can have changed rows of a locking portal on several shards between its Bind and its first Execute").
	AddHint("Fetch from the portal before the write, or restrict it by the shard key.")

// recordWrite precedes each write, also one that the router has derived from the client's statement.
func (ps *portalSet) recordWrite(write *sqlroute.Plan) {
	for _, open := range ps.byName {
		if open.prefetchedReply != nil && isLockingPortal(open) {
			open.ownChanges.AddWrite(write, open.statement.plan)
		}
	}
}

// countRows returns the number of times that the portal's unsent reply has each DataRow.
func (p *portal) countRows() map[string]int {
	rowCounts := map[string]int{}
	for _, rest := range [][]byte{p.prefetchedReply, p.bufferedReply} {
		for len(rest) > 0 {
			var message pgwire.Message
			if message, rest = pgwire.SplitMessage(rest); message.GetType() == pgwire.TypeDataRow {
				rowCounts[string(message)]++
			}
		}
	}
	return rowCounts
}

// omitChangedRows precedes the first Execute of a prefetched portal. After a delete it runs the portal
// again, and accepts that result if it has no row that the first one lacked.
func (s *session) omitChangedRows(executed *portal) error {
	changes := executed.ownChanges
	if !changes.CanDelete && !changes.CanUpdate {
		return nil
	}
	boundRowCounts := executed.countRows()
	if len(boundRowCounts) == 0 {
		return nil
	}
	if changes.CanUpdate || changes.CanInsert || executed.cursor != nil {
		return errPortalRowsChanged
	}
	executed.bufferedReply, executed.prefetchedReply = nil, nil
	executed.replyMemory.Release()
	if err := s.prefetchPortal(executed); err != nil {
		return err
	}
	hasOtherRow := executed.cursor != nil // A cut has left one shard, whose remaining rows the router has not seen.
	for row, rowCount := range executed.countRows() {
		hasOtherRow = hasOtherRow || rowCount > boundRowCounts[row]
	}
	if hasOtherRow {
		s.portals.closePortal(executed)
		return errPortalRowsChanged
	}
	return nil
}
