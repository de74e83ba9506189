package router

import (
	"bytes"
	"slices"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A portal has the snapshot of its Bind, which reaches no shard. So if the client does not execute a read
// before its next write or Sync, the router fetches the first row then, and keeps it for the first Execute.
// Like DECLARE, that takes row locks and sequence values before the client asks for them.
// A locking read on one shard is only bound there, because it must skip the rows that its transaction changes before it reaches them.

func (ps *portalSet) addPending(bound *portal) {
	if count := len(ps.pending); count > 0 && (ps.pending[count-1].isStarted || ps.pending[count-1].statement == nil) {
		ps.pending = ps.pending[:count-1]
	}
	ps.pending = append(ps.pending, bound)
}

func isPlainRead(plan *sqlroute.Plan) bool {
	return (plan.Kind == sqlroute.KindRead || plan.Kind == sqlroute.KindAnyShard) && !plan.ChangesSettings() && !plan.ReadsSequence()
}

// needsPrefetch reports whether the result of plan can depend on the snapshot of its Bind. A write has that of its Execute.
func needsPrefetch(plan *sqlroute.Plan) bool {
	if plan.GetEffects().CanNotify() { // A portal that is never executed sends nothing.
		return false
	}
	return isPlainRead(plan) || plan.Kind == sqlroute.KindRead || plan.Kind == sqlroute.KindLockingRead ||
		plan.Kind == sqlroute.KindAnyShard && plan.ReadsReferenceCopy() && !plan.ChangesSettings()
}

// canDeferExecute reports whether the attempt is the prefetch of a locking read whose rows no later step of its batch checks.
func (e *execution) canDeferExecute() bool {
	return e.isPrefetch && !e.isGatherStep && e.getKind() == sqlroute.KindLockingRead && len(e.route.Targets) == 1 &&
		!e.route.CanMissMovingRow && e.portal.cursorName != ""
}

// limitDepth follows a RELEASE that leaves savepointDepth savepoints.
func (ps *portalSet) limitDepth(savepointDepth int) {
	for _, open := range ps.byName {
		open.savepointDepth = min(open.savepointDepth, savepointDepth)
	}
}

// closeFromDepth follows a ROLLBACK TO that leaves savepointDepth savepoints. Its own portal, running, only loses its name.
func (ps *portalSet) closeFromDepth(savepointDepth int, running *portal) {
	for name, open := range ps.byName {
		if open.savepointDepth < savepointDepth {
			continue
		}
		if delete(ps.byName, name); open != running {
			ps.closePortal(open)
		}
	}
}

func isLockingPortal(bound *portal) bool {
	return bound.statement != nil && bound.statement.plan.Kind == sqlroute.KindLockingRead
}

// prefetchBeforeStatement precedes each statement of the client. executed is its portal, or nil in a simple query.
func (s *session) prefetchBeforeStatement(plan *sqlroute.Plan, executed *portal) error {
	s.portals.pending = slices.DeleteFunc(s.portals.pending, func(bound *portal) bool { return bound == executed })
	if len(s.portals.pending) == 0 || isPlainRead(plan) || plan.Kind == sqlroute.KindCommit || plan.Kind == sqlroute.KindRollback {
		return nil
	}
	return s.prefetchPendingPortals()
}

func (s *session) prefetchPendingPortals() error {
	pending := s.portals.pending
	s.portals.pending = nil
	for _, bound := range pending {
		if bound.statement == nil || bound.isStarted || s.transaction.IsFailed || !needsPrefetch(bound.statement.plan) {
			continue
		}
		if err := s.prefetchPortal(bound); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) prefetchPortal(bound *portal) error {
	start := len(s.client.output)
	s.execution = execution{portal: bound, rowLimit: 1, stepOptions: stepOptions{isPrefetch: true}}
	bound.isStarted, bound.ownChanges = true, sqlroute.RowChanges{}
	err := s.executeStatement(&s.execution)
	bound.prefetchedReply, s.client.output = bytes.Clone(s.client.output[start:]), s.client.output[:start]
	if err != nil {
		s.portals.closePortal(bound)
		return err
	}
	if bound.cursor != nil && s.execution.canDeferExecute() {
		bound.prefetchedReply = nil
	}
	if !isLockingPortal(bound) || bound.prefetchedReply == nil { // Any other can run again in omitChangedRows.
		bound.releaseArguments()
	}
	return s.client.memory.reserveBytes(s.request.ctx, &bound.memory, len(bound.prefetchedReply))
}

// sendPrefetchedReply answers the first Execute of a portal that has prefetchedReply.
func (s *session) sendPrefetchedReply(executed *portal, rowLimit int) error {
	if err := s.omitChangedRows(executed); err != nil {
		return err
	}
	reply := executed.prefetchedReply
	executed.prefetchedReply = nil
	executed.releaseArguments()
	if _, tag := cutCommandTag(reply); tag != nil || rowLimit == 1 {
		s.client.output = append(s.client.output, reply...)
		return nil
	}
	suspension := pgwire.AppendMessage(nil, pgwire.TypePortalSuspended)
	s.client.output = append(s.client.output, bytes.TrimSuffix(reply, suspension)...)
	if err := s.executePortal(executed, max(0, rowLimit-1), false); err != nil {
		return err
	}
	if preceding, tag := cutCommandTag(s.client.output); tag != nil { // It counts the rows of the second fetch.
		rowCount := parseRowCount(tag) + 1
		s.client.output = preceding
		s.client.sendCommandTag(formatCommandTag(selectCommandTag, rowCount))
	}
	return nil
}
